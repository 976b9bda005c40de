#include "cluster/routing/loss_table.h"

#include <algorithm>

#include "cluster/wire_format.h"

namespace alate {

void merge_fence(std::vector<EpochFence>& fences, const EpochFence& fence) {
  for (EpochFence& existing : fences) {
    if (existing.source == fence.source && existing.peer == fence.peer) {
      existing.epoch = std::max(existing.epoch, fence.epoch);
      return;
    }
  }
  fences.push_back(fence);
}

void SenderLosses::write(ByteWriter& writer) const {
  writer.write_varint(marks.size());
  for (const auto& [target, mark] : marks) {
    writer.write_raw(encode_fields(target, mark.node, mark.is_silent, mark.has_told_target,
                                   mark.is_redelivered));
  }
  write_fixed_list(writer, fences);
}

SenderLosses SenderLosses::read(ByteReader& reader) {
  SenderLosses losses;
  for (size_t count = reader.read_count(); count > 0; --count) {
    const auto target = reader.read_fixed<GlobalId>();
    losses.marks[target] = {reader.read_fixed<NodeId>(), reader.read_byte() != 0,
                            reader.read_byte() != 0};
    losses.marks[target].is_redelivered = reader.read_byte() != 0;
  }
  losses.fences = read_fixed_list<EpochFence>(reader);
  return losses;
}

LossMark* LossTable::find_mark_of_sender(GlobalId sender, GlobalId target) {
  const auto losses = senders_.find(sender);
  if (losses == senders_.end()) return nullptr;
  const auto mark = losses->second.marks.find(target);
  return mark == losses->second.marks.end() ? nullptr : &mark->second;
}

bool LossTable::add_mark(GlobalId sender, GlobalId target, const LossMark& mark) {
  const auto [entry, is_new] = senders_[sender].marks.try_emplace(target, mark);
  if (is_new) {
    ++mark_counts_[target];
    gate_.add_exclusion(target);
    return !mark.is_silent;
  }
  entry->second.has_told_target = false;
  entry->second.is_redelivered = false;
  entry->second.is_backlog_complete &= mark.is_backlog_complete;
  return !mark.is_silent && std::exchange(entry->second.is_silent, false);
}

void LossTable::remove_mark(GlobalId sender, GlobalId target) {
  const auto losses = senders_.find(sender);
  if (losses != senders_.end() && losses->second.marks.erase(target) > 0) {
    decrement_mark_count(target);
  }
}

void LossTable::decrement_mark_count(GlobalId target) {
  gate_.remove_exclusion(target);
  if (--mark_counts_.at(target) == 0) mark_counts_.erase(target);
}

void LossTable::add_fence(GlobalId sender, const EpochFence& fence) {
  merge_fence(senders_[sender].fences, fence);
}

SenderLosses LossTable::get_losses(GlobalId sender) const {
  const auto losses = senders_.find(sender);
  return losses == senders_.end() ? SenderLosses() : losses->second;
}

SenderLosses LossTable::take_losses(GlobalId sender) {
  const auto entry = senders_.find(sender);
  if (entry == senders_.end()) return {};
  SenderLosses losses = std::move(entry->second);
  senders_.erase(entry);
  for (const auto& [target, mark] : losses.marks) decrement_mark_count(target);
  return losses;
}

}  // namespace alate
