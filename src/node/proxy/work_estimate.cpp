#include "node/proxy/work_estimate.h"

#include "codec/segments/segment_instance.h"
#include "codec/wire/node_blob.h"
#include "objects/combination.h"
#include "objects/shared_cell.h"

namespace alate {
namespace {

constexpr ptrdiff_t kMaxBriefSize = 32 << 10;
/// Also bounds the depth of the recursion below.
constexpr ptrdiff_t kCostPerSegment = 256;

/// Subtracts from `budget` the size of `segment` and of those that it reaches, until it is
/// negative.
void charge_segment(const SegmentInstance* segment, ptrdiff_t& budget) {
  if (segment == nullptr) return;
  const std::span<const Value> words = segment->get_words();
  budget -= kCostPerSegment + static_cast<ptrdiff_t>(words.size_bytes());
  if (budget < 0) return;
  scan_slots(words.data(), words.data() + words.size(), [&](Value slot) {
    if (budget >= 0 && segment->get_offset(slot) >= segment->get_size())
      charge_segment(SegmentInstance::find_containing(slot), budget);
  });
}

/// Whether the operation neither examines nor returns the content of its cell.
bool ignores_content(const Operation& operation) {
  return operation.kind == OperationKind::kWrite ||
         operation.kind == OperationKind::kWriteIfUnchanged ||
         (operation.kind == OperationKind::kCombine &&
          Combination::decode(operation.first).op == Combination::Operator::kCons);
}

}  // namespace

bool is_small_payload(const Payload& payload) {
  ptrdiff_t budget = kMaxBriefSize - std::ssize(payload.bytes);
  for (const BlobPtr& blob : payload.dependencies.blobs)
    charge_segment(NodeBlob::from_pointer(blob).find_segment(), budget);
  return budget >= 0;
}

bool has_small_operands(const Operation& operation) {
  ptrdiff_t budget = kMaxBriefSize;
  for (const Value operand : {operation.first, operation.second})
    charge_segment(SegmentInstance::find_containing(operand), budget);
  return budget >= 0;
}

bool are_operations_brief(BoundObject& object, std::span<const Operation> operations) {
  // A port may parse any amount of text or wait for a disk, or be locked by a process that does.
  if (object.get_type() == ObjectType::kPort) return object.has_flag(BoundObject::kConsole);
  if (!is_shared_cell(object.get_value())) return true;
  const Value content = static_cast<SharedCell&>(object).get_content();
  if (!content.is_pointer() || std::ranges::all_of(operations, ignores_content)) return true;
  ptrdiff_t budget = kMaxBriefSize;
  charge_segment(SegmentInstance::find_containing(content), budget);
  return budget >= 0;
}

}  // namespace alate
