// The firm's native pricer, which main.py compiles into a library.

#include <cmath>

extern "C" double price_call(double spot, double strike, double volatility, double years) {
  const auto compute_cdf = [](double x) { return std::erfc(-x / std::sqrt(2.0)) / 2; };
  const double deviation = volatility * std::sqrt(years);
  const double upper = std::log(spot / strike) / deviation + deviation / 2;
  return spot * compute_cdf(upper) - strike * compute_cdf(upper - deviation);
}
