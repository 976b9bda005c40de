#include "builtins/data/array_operations.h"
#include "data/numeric_vector_types.h"

namespace alate {
namespace {

Value box_numeric_vector(Heap& heap, Value vector) {
  Value result = kFalse;
  const bool is_found = find_numeric_vector_type([&]<typename Array>() {
    if (!Array::matches(vector)) return false;
    result = convert_array<Array, VectorRef>(heap, Array(vector), {}, {});
    return true;
  });
  if (!is_found) throw_type_error("a numeric vector", vector);
  return result;
}

// clang-format off
#define ALATE_SRFI_4_BUILTINS(tag, Array)                                                   \
  {.signature = "(" tag "vector? value)",                                                   \
   .summary = "Returns #t if `value` is a vector of " tag " elements.",                     \
   .entry = invoke_builtin<Array::matches>},                                                \
  {.signature = "(make-" tag "vector length [fill])",                                       \
   .summary = "Returns a vector of `length` " tag " elements, each `fill` (0).",            \
   .entry = invoke_builtin<make_filled_array<Array>>,                                       \
   .effect = BuiltinEffect::kAllocatesArray},                                               \
  {.signature = "(" tag "vector number ...)",                                               \
   .summary = "Returns the arguments as a vector of " tag " elements.",                     \
   .entry = invoke_builtin<make_array_of_arguments<Array>>},                                \
  {.signature = "(" tag "vector-length vector)",                                            \
   .summary = "Returns the number of elements in `vector`.",                                \
   .entry = invoke_builtin<get_array_length<Array>>},                                       \
  {.signature = "(" tag "vector-ref vector index)",                                         \
   .summary = "Returns the element at the zero-based `index`.",                             \
   .entry = invoke_builtin<load_array_element<Array>>},                                     \
  {.signature = "(" tag "vector-set! vector index number)",                                 \
   .summary = "Stores `number` at the zero-based `index`.",                                 \
   .entry = invoke_builtin<store_array_element<Array>>,                                     \
   .effect = BuiltinEffect::kWritesElement},                                                \
  {.signature = "(" tag "vector-copy vector [start [end]])",                                \
   .summary = "Returns a copy of `vector`, or of a range of it.",                           \
   .entry = invoke_builtin<copy_array<Array>>,                                              \
   .effect = BuiltinEffect::kReadsSequences},                                               \
  {.signature = "(" tag "vector-copy! target offset source [start [end]])",                 \
   .summary = "Copies `source`, or a range of it, into `target` at `offset`.",              \
   .entry = invoke_builtin<copy_into_array<Array>>,                                         \
   .effect = BuiltinEffect::kWritesObject},                                                 \
  {.signature = "(" tag "vector-fill! vector fill [start [end]])",                          \
   .summary = "Stores `fill` throughout `vector`, or a range of it.",                       \
   .entry = invoke_builtin<fill_array<Array>>,                                              \
   .effect = BuiltinEffect::kWritesObject},                                                 \
  {.signature = "(" tag "vector-append vector ...)",                                        \
   .summary = "Returns the concatenation of the vectors.",                                  \
   .entry = invoke_builtin<append_arrays<Array>>},                                          \
  {.signature = "(" tag "vector->list vector [start [end]])",                               \
   .summary = "Returns the elements of `vector` as a list.",                                \
   .entry = invoke_builtin<convert_array_to_list<Array>>,                                   \
   .effect = BuiltinEffect::kReadsSequences},                                               \
  {.signature = "(list->" tag "vector list)",                                               \
   .summary = "Returns the numbers in `list` as a vector of " tag " elements.",             \
   .entry = invoke_builtin<convert_list_to_array<Array>>,                                   \
   .effect = BuiltinEffect::kReadsSequences},                                               \
  {.signature = "(" tag "vector->vector vector [start [end]])",                             \
   .summary = "Returns the elements of `vector` as an ordinary vector.",                    \
   .entry = invoke_builtin<convert_array<Array, VectorRef>>,                                \
   .effect = BuiltinEffect::kReadsSequences},                                               \
  {.signature = "(vector->" tag "vector vector [start [end]])",                             \
   .summary = "Returns the numbers in `vector` as a vector of " tag " elements.",           \
   .entry = invoke_builtin<convert_array<VectorRef, Array>>,                                \
   .effect = BuiltinEffect::kReadsSequences},
// clang-format on

constexpr Builtin kNumericVectorBuiltins[] = {
    {.signature = "(%numeric-vector? value)",
     .summary = "Returns #t if `value` is a numeric vector of any type.",
     .entry = invoke_builtin<is_numeric_vector>},
    {.signature = "(%numeric-vector->vector vector)",
     .summary = "Returns the elements of a numeric vector of any type as an ordinary vector.",
     .entry = invoke_builtin<box_numeric_vector>},
    ALATE_NUMERIC_VECTOR_TYPES(ALATE_SRFI_4_BUILTINS)};

#undef ALATE_SRFI_4_BUILTINS

const BuiltinTopic kTopic("Numeric vectors", kNumericVectorBuiltins, BuiltinEffect::kComputes);

}  // namespace
}  // namespace alate
