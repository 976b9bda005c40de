#include "node/components/job_checkpoint_file.h"

#include "bytecode/code.h"
#include "cluster/frame_codec.h"
#include "cluster/storage/files/storage_quota.h"
#include "codec/flat_graph.h"
#include "codec/segments/segment_instance.h"
#include "codec/wire/node_blob.h"
#include "codec/wire/payload_archive.h"
#include "codec/wire/wire.h"
#include "value/error.h"
#include "value/identity.h"
#include "value/mutator_scope.h"

namespace alate {
namespace {

/// It also searches the parts of a segment that `value` does not reach, which its archive has too.
bool reaches_local_pid(const Payload& value) {
  bool is_found = false;
  const auto check_slot = [&](Value slot) {
    is_found |= slot.is_pid() && get_global_id(slot).node == get_local_node_id();
  };
  const MessagePtr message = decode_to_message(value);
  scan_slots(message->get_graph().words, check_slot);
  for (const BlobPtr& pointer : list_blobs(value)) {
    const NodeBlob& blob = NodeBlob::from_pointer(pointer);
    if (const SegmentInstance* segment = blob.find_segment()) {
      scan_slots(segment->get_words(), check_slot);
    } else {
      const Code& code = Code::from_value(blob.get_owner().get_value());
      std::ranges::for_each(code.get_definition().constants, check_slot);
    }
  }
  return is_found;
}

}  // namespace

Bytes encode_checkpoint_file(const JobCheckpoint& checkpoint,
                             const std::vector<GlobalId>& replaced_objects) {
  const MutatorScope scope;
  if (reaches_local_pid(checkpoint.process))
    throw SchemeError("it reaches a pid whose home is its node");
  Bytes file;
  ByteWriter writer(file);
  write_field(writer, replaced_objects);
  append_archive(file, checkpoint.encode());
  return file;
}

JobCheckpoint decode_checkpoint_file(ByteView file,
                                     const std::vector<BoundReference>& replacements) {
  const MutatorScope scope;
  ByteReader reader(file);
  const auto replaced_objects = read_field<std::vector<GlobalId>>(reader);
  if (replaced_objects.size() != replacements.size())
    throw DecodeError("a checkpoint has an unexpected number of replaced objects");
  ReferenceReplacements replacements_by_id;
  for (size_t index = 0; index < replacements.size(); ++index)
    replacements_by_id.emplace(replaced_objects[index], replacements[index]);
  return JobCheckpoint::decode(
      read_archive(reader.get_remaining(), ArchivedBlobs::kReuse, replacements_by_id));
}

}  // namespace alate
