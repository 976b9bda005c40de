#include "data/integers.h"

#include "data/powers.h"
#include "vm/invoke_builtin.h"

namespace alate {
namespace {

template <auto kOperation, int64_t kIdentity>
Value fold_integers(Heap& heap, RestArguments integers) {
  if (integers.size() == 2) return kOperation(heap, integers[0], integers[1]);
  Value result = Value::from_fixnum(kIdentity);
  for (const Value integer : integers) result = kOperation(heap, result, integer);
  return result;
}

bool is_even(Value integer) { return !is_odd(integer); }

template <auto kComputeQuotient, auto kComputeRemainder>
Value divide_with_remainder(Heap& heap, Value dividend, Value divisor) {
  return heap.make_object(
      ObjectType::kMultipleValues,
      {kComputeQuotient(heap, dividend, divisor), kComputeRemainder(heap, dividend, divisor)});
}

Value compute_root_and_remainder(Heap& heap, Value integer) {
  const auto [root, remainder] = compute_integer_square_root(heap, integer);
  return heap.make_object(ObjectType::kMultipleValues, {root, remainder});
}

constexpr Builtin kIntegerBuiltins[] = {
    {.signature = "(odd? integer)",
     .summary = "Returns #t if `integer` is odd.",
     .entry = invoke_builtin<is_odd>},
    {.signature = "(even? integer)",
     .summary = "Returns #t if `integer` is even.",
     .entry = invoke_builtin<is_even>},
    {.signature = "(quotient dividend divisor)",
     .summary = "Returns the integer quotient, rounded toward zero.",
     .entry = invoke_builtin<compute_truncated_quotient>},
    {.signature = "(remainder dividend divisor)",
     .summary = "Returns the remainder that has the sign of `dividend`.",
     .entry = invoke_builtin<compute_truncated_remainder>},
    {.signature = "(modulo dividend divisor)",
     .summary = "Returns the remainder that has the sign of `divisor`.",
     .entry = invoke_builtin<compute_floored_remainder>},
    {.signature = "(truncate-quotient dividend divisor)",
     .summary = "The same as `quotient`.",
     .entry = invoke_builtin<compute_truncated_quotient>},
    {.signature = "(truncate-remainder dividend divisor)",
     .summary = "The same as `remainder`.",
     .entry = invoke_builtin<compute_truncated_remainder>},
    {.signature = "(truncate/ dividend divisor)",
     .summary = "Returns two values: the quotient rounded toward zero, and the remainder.",
     .entry = invoke_builtin<
         divide_with_remainder<compute_truncated_quotient, compute_truncated_remainder>>},
    {.signature = "(floor-quotient dividend divisor)",
     .summary = "Returns the integer quotient, rounded down.",
     .entry = invoke_builtin<compute_floored_quotient>},
    {.signature = "(floor-remainder dividend divisor)",
     .summary = "The same as `modulo`.",
     .entry = invoke_builtin<compute_floored_remainder>},
    {.signature = "(floor/ dividend divisor)",
     .summary = "Returns two values: the quotient rounded down, and the remainder.",
     .entry = invoke_builtin<
         divide_with_remainder<compute_floored_quotient, compute_floored_remainder>>},
    {.signature = "(gcd integer ...)",
     .summary = "Returns the greatest common divisor of the integers.",
     .entry = invoke_builtin<fold_integers<compute_gcd, 0>>},
    {.signature = "(lcm integer ...)",
     .summary = "Returns the least common multiple of the integers.",
     .entry = invoke_builtin<fold_integers<compute_lcm, 1>>},
    {.signature = "(exact-integer-sqrt integer)",
     .summary = "Returns two values: the square root rounded down, and the remainder.",
     .entry = invoke_builtin<compute_root_and_remainder>},
    {.signature = "(bitwise-and integer ...)",
     .summary = "Returns the bitwise and of the integers.",
     .entry = invoke_builtin<fold_integers<compute_bitwise_and, -1>>},
    {.signature = "(bitwise-ior integer ...)",
     .summary = "Returns the bitwise inclusive or of the integers.",
     .entry = invoke_builtin<fold_integers<compute_bitwise_or, 0>>},
    {.signature = "(bitwise-xor integer ...)",
     .summary = "Returns the bitwise exclusive or of the integers.",
     .entry = invoke_builtin<fold_integers<compute_bitwise_xor, 0>>},
    {.signature = "(bitwise-not integer)",
     .summary = "Returns the bitwise complement of `integer`.",
     .entry = invoke_builtin<complement_bits>},
    {.signature = "(arithmetic-shift integer count)",
     .summary = "Shifts `integer` left by `count` bits, or right if `count` is negative.",
     .entry = invoke_builtin<shift_bits>},
    {.signature = "(bit-count integer)",
     .summary = "Returns the number of 1 bits, or of 0 bits if `integer` is negative.",
     .entry = invoke_builtin<count_one_bits>},
    {.signature = "(integer-length integer)",
     .summary = "Returns the number of bits that represent `integer`, without the sign bit.",
     .entry = invoke_builtin<count_significant_bits>},
};

const BuiltinTopic kTopic("Integers", kIntegerBuiltins, BuiltinEffect::kComputes);

}  // namespace
}  // namespace alate
