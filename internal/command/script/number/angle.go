package number

import (
	"math"
	"math/big"
	"sync"
)

// reduceAngle returns an angle of at most about pi/4 in magnitude, with x = angle + quadrant*pi/2 modulo 2*pi.
func reduceAngle(x float64) (angle extended, quadrant int64) {
	if math.Abs(x) > 0x1p40 && IsFinite(x) {
		return reduceLargeAngle(x)
	}
	multiple := math.Round(x / halfPiHigh)
	angle = extendFloat(x)
	for _, part := range [...]float64{halfPiHigh, halfPiMiddle, halfPiLow} {
		angle = angle.subtractTerm(multiplyExactly(multiple, part))
	}
	return angle, ToInt64(multiple)
}

// fractionBits is the precision of the fixed-point arithmetic that reduces angles of up to 2^1024.
const fractionBits = 1216

func reduceLargeAngle(x float64) (angle extended, quadrant int64) {
	mantissa, exponent := math.Frexp(x)
	dividend, divisor := big.NewInt(int64(math.Ldexp(mantissa, 53))), getFixedHalfPi()
	halfDivisor := new(big.Int).Rsh(divisor, 1)
	dividend.Lsh(dividend, uint(fractionBits+exponent-53)).Add(dividend, halfDivisor)
	quotient, remainder := dividend.DivMod(dividend, divisor, new(big.Int))

	exact := new(big.Float).SetInt(remainder.Sub(remainder, halfDivisor))
	angle.high, _ = exact.SetMantExp(exact, -fractionBits).Float64()
	angle.low, _ = exact.Sub(exact, big.NewFloat(angle.high)).Float64()
	return angle, int64(2*quotient.Bit(1) + quotient.Bit(0))
}

// getFixedHalfPi returns pi/2 * 2^fractionBits, as the sum of n!/(2n+1)!!.
var getFixedHalfPi = sync.OnceValue(func() *big.Int {
	sum, term := new(big.Int), new(big.Int).Lsh(big.NewInt(1), fractionBits)
	for n := int64(1); term.Sign() > 0; n++ {
		sum.Add(sum, term)
		term.Mul(term, big.NewInt(n)).Quo(term, big.NewInt(2*n+1))
	}
	return sum
})
