// The primitive under lib/data/sums.scm.

#include "codec/sums/partial_sum.h"
#include "vm/invoke_builtin.h"

namespace alate {
namespace {

constexpr Builtin kSumBuiltins[] = {
    {"(%add-terms terms)", "Returns the argument for `%complete-sum`.",
     invoke_builtin<finish_sum_of_terms>},
    {"(%make-sum-term terms values)", "Adds a list of terms and a vector without rounding.",
     invoke_builtin<make_sum_term>, BuiltinEffect::kComputes},
};
const BuiltinTopic kTopic("Tasks", kSumBuiltins);

}  // namespace
}  // namespace alate
