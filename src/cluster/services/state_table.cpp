#include "cluster/services/state_table.h"

#include "cluster/services/state_blocks.h"

namespace alate {

StateTable::Header StateTable::get_header(size_t offset) const {
  Header header;
  std::memcpy(&header, &entries_[offset], sizeof(header));
  return header;
}

ByteView StateTable::get_state(size_t offset) const {
  const Header header = get_header(offset);
  return {&entries_[offset + sizeof(Header) + header.key_size], header.state_size};
}

std::optional<ByteView> StateTable::find_state(ByteView key) const {
  const auto offset = offsets_.find(key);
  return offset == offsets_.end() ? std::nullopt : std::optional(get_state(*offset));
}

void StateTable::store_state(ByteView key, ByteView state, uint64_t commit_number) {
  const Header header{commit_number, static_cast<uint32_t>(key.size()),
                      static_cast<uint32_t>(state.size())};
  const auto write_entry = [&](size_t offset) {
    copy_bytes(state, copy_bytes(key, copy_bytes(view_as_bytes(&header), &entries_[offset])));
  };
  const auto existing = offsets_.find(key);
  if (existing != offsets_.end() &&
      get_header(*existing).get_entry_size() == header.get_entry_size()) {
    if (get_header(*existing).commit_number != commit_number) changed_offsets_.push_back(*existing);
    return write_entry(*existing);
  }
  const size_t offset = entries_.size();
  entries_.resize(offset + header.get_entry_size());
  write_entry(offset);
  changed_offsets_.push_back(offset);
  if (existing != offsets_.end()) {
    moved_size_ += get_header(*existing).get_entry_size();
    std::memset(&entries_[*existing], 0, sizeof(Header::commit_number));
    offsets_.erase(existing);
  }
  offsets_.insert(offset);
  // A state that grows at each request would otherwise leave a copy of each of its versions.
  if (moved_size_ > entries_.size() / 2) remove_moved_entries();
}

void StateTable::visit_entries(uint64_t first_commit_number, const auto& visit) const {
  for (size_t offset = 0; offset < entries_.size(); offset += get_header(offset).get_entry_size()) {
    if (get_header(offset).commit_number >= first_commit_number) visit(offset);
  }
}

void StateTable::remove_moved_entries() {
  const uint64_t changed_number = get_header(changed_offsets_.back()).commit_number;
  Bytes entries;
  entries.reserve(entries_.size() - moved_size_);
  changed_offsets_.clear();
  visit_entries(1, [&](size_t offset) {
    const Header header = get_header(offset);
    if (header.commit_number == changed_number) changed_offsets_.push_back(entries.size());
    entries.append(entries_, offset, header.get_entry_size());
  });
  entries_.swap(entries);
  moved_size_ = 0;
  offsets_.clear();
  visit_entries(1, [&](size_t offset) { offsets_.insert(offset); });
}

Bytes StateTable::take_changes() {
  Bytes blocks;
  StateBlockWriter writer(blocks);
  for (const size_t offset : std::exchange(changed_offsets_, {})) {
    if (get_header(offset).commit_number != 0) writer.add_entry(get_key(offset), get_state(offset));
  }
  writer.finish_block();
  return blocks;
}

void StateTable::load_blocks(ByteView blocks, uint64_t commit_number) {
  for (ByteReader reader(blocks); !reader.is_at_end();) {
    read_state_block(reader,
                     [&](ByteView key, ByteView state) { store_state(key, state, commit_number); });
  }
  changed_offsets_ = std::vector<size_t>();
}

void StateTable::append_blocks(uint64_t first_commit_number, Bytes& output) const {
  StateBlockWriter writer(output);
  visit_entries(first_commit_number,
                [&](size_t offset) { writer.add_entry(get_key(offset), get_state(offset)); });
  writer.finish_block();
}

StateSnapshot StateTable::take_snapshot() const {
  StateSnapshot parts;
  std::vector<StateBlockWriter> writers(parts.begin(), parts.end());
  visit_entries(1, [&](size_t offset) {
    const ByteView key = get_key(offset);
    writers[std::hash<ByteView>()(key) % parts.size()].add_entry(key, get_state(offset));
  });
  std::ranges::for_each(writers, &StateBlockWriter::finish_block);
  return parts;
}

}  // namespace alate
