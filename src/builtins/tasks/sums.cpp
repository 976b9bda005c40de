// The primitive under lib/data/sums.scm.

#include "codec/sums/partial_sum.h"
#include "data/lists.h"
#include "vm/invoke_builtin.h"

namespace alate {
namespace {

Value add_terms(Heap& heap, Value terms) {
  std::vector<Payload> parts;
  for (const Value term : ListElements(terms))
    parts.push_back(encode_summand(heap, term, parts.size()));
  return finish_sum(heap, parts);
}

constexpr Builtin kSumBuiltins[] = {
    {"(%add-terms terms)", "Returns the argument for `%complete-sum`.", invoke_builtin<add_terms>},
};
const BuiltinTopic kTopic("Tasks", kSumBuiltins);

}  // namespace
}  // namespace alate
