package number

import "math"

// The functions in this file compute about 75 correct bits and round once. They call the functions of package math
// only for special cases, whose results IEEE 754 defines, and for exact operations.

const (
	ln2High      = 0x1.62e42fefa39efp-1
	ln10High     = 0x1.26bb1bbb55516p1
	halfPiHigh   = 0x1.921fb54442d18p0
	halfPiMiddle = 0x1.1a62633145c07p-54
	halfPiLow    = math.Pi/2 - halfPiHigh - halfPiMiddle

	// Below linearBound, an odd function with slope 1 at the origin rounds to its argument.
	linearBound = 0x1p-28
	// Beyond exponentBound, the exponential function overflows or underflows.
	exponentBound = 800
)

var (
	ln2    = extended{ln2High, math.Ln2 - ln2High}
	ln10   = extended{ln10High, math.Ln10 - ln10High}
	halfPi = extended{halfPiHigh, halfPiMiddle}
)

// computeScaledExp returns e^x as mantissa * 2^exponent. x must not be NaN.
func computeScaledExp(x extended) (mantissa extended, exponent int) {
	if math.Abs(x.high) > exponentBound {
		x = extendFloat(math.Copysign(exponentBound, x.high))
	}
	multiple := math.Round(x.high / ln2High)
	remainder := x.subtractTerm(ln2.multiplyBy(extendFloat(multiple)))
	return evaluatePolynomial(remainder, inverseFactorials[:19], 1), int(multiple)
}

// ComputeExp returns e^x.
func ComputeExp(x float64) float64 {
	if math.IsNaN(x) {
		return x
	}
	mantissa, exponent := computeScaledExp(extendFloat(x))
	return math.Ldexp(mantissa.high, exponent)
}

// computeExtendedLog uses the series of 2*atanh((m-1)/(m+1)) on the mantissa m. x must be positive and finite.
func computeExtendedLog(x float64) extended {
	mantissa, exponent := math.Frexp(x)
	if mantissa < math.Sqrt2/2 {
		mantissa, exponent = mantissa+mantissa, exponent-1
	}
	ratio := extendFloat(mantissa - 1).divideBy(addExactly(mantissa, 1))
	series := evaluatePolynomial(ratio.multiplyBy(ratio), inverseOdds[:], 1).multiplyBy(ratio)
	return series.addTerm(series).addTerm(ln2.multiplyBy(extendFloat(float64(exponent))))
}

// ComputeLog returns the natural logarithm of x.
func ComputeLog(x float64) float64 {
	if x <= 0 || !IsFinite(x) {
		return math.Log(x)
	}
	return computeExtendedLog(x).high
}

// ComputeLog10 returns the decimal logarithm of x.
func ComputeLog10(x float64) float64 {
	if x <= 0 || !IsFinite(x) {
		return math.Log(x)
	}
	return computeExtendedLog(x).divideBy(ln10).high
}

// ComputePower returns base^power.
func ComputePower(base, power float64) float64 {
	isInteger := power == math.Floor(power)
	switch {
	case base == 0 || base == 1 || !IsFinite(base) || !IsFinite(power) || base < 0 && !isInteger:
		return math.Pow(base, power)
	case base < 0 && ToInt64(power)&1 == 1:
		return -ComputePower(-base, power)
	case base < 0:
		return ComputePower(-base, power)
	case isInteger && math.Abs(power) <= 512:
		return computeIntegerPower(base, int(power))
	}
	power = max(-0x1p100, min(power, 0x1p100))
	mantissa, exponent := computeScaledExp(computeExtendedLog(base).multiplyBy(extendFloat(power)))
	return math.Ldexp(mantissa.high, exponent)
}

func computeIntegerPower(base float64, power int) float64 {
	mantissa, exponent := math.Frexp(base)
	result, square := one, extendFloat(mantissa)
	for remaining := max(power, -power); remaining > 0; remaining >>= 1 {
		if remaining&1 == 1 {
			result = result.multiplyBy(square)
		}
		square = square.multiplyBy(square)
	}
	if power < 0 {
		result = one.divideBy(result)
	}
	return math.Ldexp(result.high, exponent*power)
}

// computeHyperbolic returns sinh|x| and cosh|x|, both divided by 2^exponent.
func computeHyperbolic(x float64) (sinh, cosh extended, exponent int) {
	mantissa, exponent := computeScaledExp(extendFloat(math.Abs(x)))
	inverse := one.divideBy(mantissa).shiftExponent(-2 * exponent)
	return mantissa.subtractTerm(inverse), mantissa.addTerm(inverse), exponent - 1
}

func isNaNOrLinear(x float64) bool { return math.IsNaN(x) || math.Abs(x) < linearBound }

// ComputeSinh returns the hyperbolic sine of x.
func ComputeSinh(x float64) float64 {
	if isNaNOrLinear(x) {
		return x
	}
	sinh, _, exponent := computeHyperbolic(x)
	return math.Copysign(math.Ldexp(sinh.high, exponent), x)
}

// ComputeCosh returns the hyperbolic cosine of x.
func ComputeCosh(x float64) float64 {
	if math.IsNaN(x) {
		return x
	}
	_, cosh, exponent := computeHyperbolic(x)
	return math.Ldexp(cosh.high, exponent)
}

// ComputeTanh returns the hyperbolic tangent of x.
func ComputeTanh(x float64) float64 {
	if isNaNOrLinear(x) {
		return x
	}
	sinh, cosh, _ := computeHyperbolic(x)
	return math.Copysign(sinh.divideBy(cosh).high, x)
}

// computeShiftedSine returns sin(x + quadrantOffset*pi/2).
func computeShiftedSine(x float64, quadrantOffset int64) extended {
	angle, quadrant := reduceAngle(x)
	quadrant += quadrantOffset
	coefficients, factor := inverseFactorials[1:], angle
	if quadrant&1 != 0 {
		coefficients, factor = inverseFactorials[:], one
	}
	if quadrant&2 != 0 {
		factor = factor.flipSign()
	}
	return evaluatePolynomial(angle.multiplyBy(angle).flipSign(), coefficients, 2).multiplyBy(factor)
}

// ComputeSin returns the sine of x.
func ComputeSin(x float64) float64 {
	if isNaNOrLinear(x) {
		return x
	}
	return computeShiftedSine(x, 0).high
}

// ComputeCos returns the cosine of x.
func ComputeCos(x float64) float64 { return computeShiftedSine(x, 1).high }

// ComputeTan returns the tangent of x.
func ComputeTan(x float64) float64 {
	if isNaNOrLinear(x) {
		return x
	}
	return computeShiftedSine(x, 0).divideBy(computeShiftedSine(x, 1)).high
}

// computeAngle returns the angle of the point (x, y), which must not be the origin. y must not be negative.
func computeAngle(y, x extended) extended {
	switch {
	case x.high < 0:
		return halfPi.shiftExponent(1).subtractTerm(computeAngle(y, x.flipSign()))
	case y.high > x.high:
		return halfPi.subtractTerm(computeAngle(x, y))
	}
	const bisectionCount = 3
	tangent := y.divideBy(x)
	for range bisectionCount {
		tangent = tangent.divideBy(tangent.multiplyBy(tangent).addTerm(one).computeSquareRoot().addTerm(one))
	}
	series := evaluatePolynomial(tangent.multiplyBy(tangent).flipSign(), inverseOdds[:12], 1)
	return series.multiplyBy(tangent).shiftExponent(bisectionCount)
}

// ComputeAtan2 returns the angle of the point (x, y).
func ComputeAtan2(y, x float64) float64 {
	switch {
	case x == 0 || y == 0 || !IsFinite(x) || !IsFinite(y):
		return math.Atan2(y, x)
	case x > 0 && math.Abs(y/x) < 0x1p-100:
		return y / x
	}
	_, exponent := math.Frexp(max(math.Abs(x), math.Abs(y)))
	angle := computeAngle(extendFloat(math.Abs(y)).shiftExponent(-exponent), extendFloat(x).shiftExponent(-exponent))
	return math.Copysign(angle.high, y)
}

// ComputeAtan returns the arctangent of x.
func ComputeAtan(x float64) float64 { return ComputeAtan2(x, 1) }

// computeComplement returns sqrt(1 - x*x).
func computeComplement(x float64) extended {
	return one.subtractTerm(multiplyExactly(x, x)).computeSquareRoot()
}

// ComputeAsin returns the arcsine of x.
func ComputeAsin(x float64) float64 {
	if isNaNOrLinear(x) {
		return x
	}
	return math.Copysign(computeAngle(extendFloat(math.Abs(x)), computeComplement(x)).high, x)
}

// ComputeAcos returns the arccosine of x.
func ComputeAcos(x float64) float64 { return computeAngle(computeComplement(x), extendFloat(x)).high }
