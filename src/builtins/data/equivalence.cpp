#include <functional>

#include "builtins/data/comparison.h"
#include "data/equality.h"

namespace alate {
namespace {

bool is_identical(Value left, Value right) { return left == right; }
bool have_equal_structure(Heap& heap, Value left, Value right) {
  return is_equal(heap, left, right);
}
bool is_false(Value value) { return value.is_false(); }
bool is_boolean(Value value) { return value.is_boolean(); }

Value check_boolean(Value value) {
  if (!value.is_boolean()) throw_type_error("a boolean", value);
  return value;
}

constexpr Builtin kEquivalenceBuiltins[] = {
    {.signature = "(eq? left right)",
     .summary = "Returns #t if the arguments are the same object.",
     .entry = invoke_builtin<is_identical>},
    {.signature = "(eqv? left right)",
     .summary = "As `eq?`, and also #t for equal numbers of the same exactness.",
     .entry = invoke_builtin<is_eqv>},
    {.signature = "(equal? left right)",
     .summary =
         "Compares the contents of pairs, vectors, strings, records, hash tables and closures. "
         "Terminates on cycles. Boxes and other node-bound values are compared by identity.",
     .entry = invoke_builtin<have_equal_structure>},
    {.signature = "(not value)",
     .summary = "Returns #t if `value` is #f.",
     .entry = invoke_builtin<is_false>},
    {.signature = "(boolean? value)",
     .summary = "Returns #t if `value` is #t or #f.",
     .entry = invoke_builtin<is_boolean>},
    {.signature = "(boolean=? boolean ...)",
     .summary = "Returns #t if the booleans are all the same.",
     .entry = invoke_builtin<compare_arguments<check_boolean, std::equal_to<>>>},
    {.signature = "(procedure? value)",
     .summary = "Returns #t if `value` can be called.",
     .entry = invoke_builtin<is_procedure>},
};

const BuiltinTopic kTopic("Equivalence and booleans", kEquivalenceBuiltins,
                          BuiltinEffect::kComputes);

}  // namespace
}  // namespace alate
