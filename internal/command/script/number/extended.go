package number

import "math"

// extended is a double-double number: the unevaluated sum of high and low, with about 104 significant bits.
// Its operations use only correctly rounded IEEE 754 operations. Operands must be below 2^995 in magnitude.
type extended struct{ high, low float64 }

var one = extended{high: 1}

func extendFloat(value float64) extended { return extended{high: value} }

func addExactly(a, b float64) extended {
	sum := a + b
	roundedB := sum - a
	return extended{sum, (a - (sum - roundedB)) + (b - roundedB)}
}

// splitMantissa returns two numbers of at most 26 significant bits whose sum is value.
func splitMantissa(value float64) (high, low float64) {
	scaled := multiplyRounded(value, 1<<27+1)
	high = scaled - (scaled - value)
	return high, value - high
}

func multiplyExactly(a, b float64) extended {
	product := multiplyRounded(a, b)
	aHigh, aLow := splitMantissa(a)
	bHigh, bLow := splitMantissa(b)
	residual := multiplyRounded(aHigh, bHigh) - product + multiplyRounded(aHigh, bLow) + multiplyRounded(aLow, bHigh)
	return extended{product, residual + multiplyRounded(aLow, bLow)}
}

func (x extended) flipSign() extended { return extended{-x.high, -x.low} }

func (x extended) addTerm(y extended) extended {
	high, low := addExactly(x.high, y.high), addExactly(x.low, y.low)
	sum := addExactly(high.high, high.low+low.high)
	return addExactly(sum.high, sum.low+low.low)
}

func (x extended) subtractTerm(y extended) extended { return x.addTerm(y.flipSign()) }

func (x extended) multiplyBy(y extended) extended {
	product := multiplyExactly(x.high, y.high)
	return addExactly(product.high, product.low+(multiplyRounded(x.high, y.low)+multiplyRounded(x.low, y.high)))
}

func (x extended) divideBy(y extended) extended {
	quotient := x.high / y.high
	remainder := x.subtractTerm(y.multiplyBy(extendFloat(quotient)))
	return addExactly(quotient, remainder.high/y.high)
}

// shiftExponent returns x * 2^exponent.
func (x extended) shiftExponent(exponent int) extended {
	return extended{math.Ldexp(x.high, exponent), math.Ldexp(x.low, exponent)}
}

func (x extended) computeSquareRoot() extended {
	if x.high == 0 {
		return x
	}
	root := math.Sqrt(x.high)
	return addExactly(root, x.subtractTerm(multiplyExactly(root, root)).high/(root+root))
}

// evaluatePolynomial returns the sum of coefficients[i*stride] * x^i.
func evaluatePolynomial(x extended, coefficients []extended, stride int) extended {
	var sum extended
	for index := (len(coefficients) - 1) / stride * stride; index >= 0; index -= stride {
		sum = sum.multiplyBy(x).addTerm(coefficients[index])
	}
	return sum
}

// inverseFactorials[n] is 1/n!, and inverseOdds[n] is 1/(2n+1).
var inverseFactorials, inverseOdds = computeCoefficients()

func computeCoefficients() (factorials [24]extended, odds [16]extended) {
	factorials[0] = one
	for n := 1; n < len(factorials); n++ {
		factorials[n] = factorials[n-1].divideBy(extendFloat(float64(n)))
	}
	for n := range odds {
		odds[n] = one.divideBy(extendFloat(float64(2*n + 1)))
	}
	return factorials, odds
}
