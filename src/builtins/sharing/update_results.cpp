#include "codec/segments/freeze.h"
#include "codec/segments/receipts.h"
#include "objects/shared_cell.h"
#include "vm/invoke_builtin.h"

namespace alate {
namespace {

Value copy_update_result(Heap& heap, Value box, Value procedure, Value result) {
  if (!is_shared_cell(box)) throw_type_error("a shared cell", box);
  return freeze_update_result(heap, result, procedure, BoundObject::from_value(box).get_subject());
}

constexpr Builtin kUpdateResultBuiltins[] = {
    {"(%adopt-capture! object)",
     "Makes this process the holder of the receipts of the capture that contains `object`.",
     invoke_builtin<adopt_capture>},
    {"(%freeze-update-result box procedure result)",
     "Returns a content for `box` that keeps no large capture of the remote `procedure` alive.",
     invoke_builtin<copy_update_result>},
};

const BuiltinTopic kTopic("Boxes", kUpdateResultBuiltins, BuiltinEffect::kComputes);

}  // namespace
}  // namespace alate
