#include "codec/sums/sum_tree.h"

#include <fmt/format.h>

namespace alate {
namespace {

using Kind = SumTree::Kind;
using Run = ExactSums::Run;

/// For the tag and trailer of a part, which would otherwise make a large encoding double its
/// buffer.
constexpr size_t kSpareCapacity = 64;

bool is_number_kind(Kind kind) { return kind <= Kind::kInexact; }

std::string describe_shape(Kind kind, size_t length) {
  if (is_number_kind(kind)) return "a number";
  if (kind == Kind::kTable) return "a hash table";
  constexpr std::string_view kNames[] = {"an f64vector", "a list", "a vector"};
  return fmt::format("{} of length {}",
                     kNames[static_cast<int>(kind) - static_cast<int>(Kind::kF64Vector)], length);
}

void append_run(std::vector<Run>& runs, Run run) {
  const bool is_adjacent = !runs.empty() &&
                           runs.back().target_index + runs.back().length == run.target_index &&
                           runs.back().source_index + runs.back().length == run.source_index;
  if (is_adjacent) {
    runs.back().length += run.length;
  } else if (run.length != 0) {
    runs.push_back(run);
  }
}

/// Appends to `runs` the sums of `node`, with their indexes in the encoding as the target.
void write_shape(ByteWriter& writer, const SumTree::Node& node, std::vector<Run>& runs) {
  writer.write_fixed(node.kind);
  if (!is_number_kind(node.kind)) writer.write_varint(node.sum_count + node.children.size());
  const size_t target_index = runs.empty() ? 0 : runs.back().target_index + runs.back().length;
  append_run(runs, {target_index, node.sum_index, node.sum_count});
  if (node.table) node.table->equivalence.write(writer);
  for (size_t index = 0; index < node.children.size(); ++index) {
    if (node.table) node.table->keys[index].write(writer);
    write_shape(writer, node.children[index], runs);
  }
}

}  // namespace

/// Merges an encoded shape into the tree, and lists which of its sums go where.
class SumTree::Merger {
 public:
  Merger(ByteView encoding, ExactSums& target, const KeyTranslator& translate_key)
      : reader_(encoding),
        source_(ExactSums::read(reader_)),
        target_(target),
        translate_key_(translate_key) {}

  void add_to(Node& root) {
    merge_node(root, 0);
    for (const Run& run : runs_) target_.add_sums(source_, run);
  }

 private:
  void merge_node(Node& node, size_t depth) {
    const auto kind = reader_.read_fixed<Kind>();
    if (kind > Kind::kTable || depth > kMaxDepth) throw_decode_error("a sum has a malformed shape");
    if (kind == Kind::kZero) return;
    if (is_number_kind(kind)) return merge_numbers(node, kind, 1);
    if (kind == Kind::kF64Vector) return merge_numbers(node, kind, reader_.read_varint());
    const size_t length = reader_.read_count();
    merge_kind(node, kind, length);
    if (kind == Kind::kTable) return merge_table(node, length, depth);
    node.children.resize(length);
    for (Node& child : node.children) merge_node(child, depth + 1);
  }

  static void merge_kind(Node& node, Kind kind, size_t length) {
    const size_t own_length = node.sum_count + node.children.size();
    const bool has_same_shape = node.kind == kind ? kind == Kind::kTable || length == own_length
                                                  : is_number_kind(std::max(node.kind, kind));
    if (node.kind != Kind::kZero && !has_same_shape) {
      throw SchemeError(fmt::format("the results of the tasks differ in shape: cannot add {} to {}",
                                    describe_shape(kind, length),
                                    describe_shape(node.kind, own_length)));
    }
    node.kind = std::max(node.kind, kind);
  }

  void merge_numbers(Node& node, Kind kind, size_t count) {
    if (count > source_.get_size() - source_index_) throw_decode_error("a sum lacks numbers");
    merge_kind(node, kind, count);
    if (std::exchange(node.sum_count, count) == 0) {
      node.sum_index = target_.get_size();
      target_.append_empty_sums(count);
    }
    append_run(runs_, {node.sum_index, source_index_, count});
    source_index_ += count;
  }

  void merge_table(Node& node, size_t entry_count, size_t depth) {
    if (!node.table) node.table = std::make_unique<Table>();
    Table& table = *node.table;
    keep_earlier_key(table.equivalence, read_key());
    for (; entry_count != 0; --entry_count) {
      Key key = read_key();
      const auto [entry, is_new] = table.child_indexes.try_emplace(key.bytes, table.keys.size());
      if (is_new) {
        table.keys.emplace_back();
        node.children.emplace_back();
      }
      keep_earlier_key(table.keys[entry->second], std::move(key));
      merge_node(node.children[entry->second], depth + 1);
    }
  }

  Key read_key() {
    return {translate_key_(reader_.read_bytes()), {reader_.read_varint(), reader_.read_varint()}};
  }

  static void keep_earlier_key(Key& key, Key&& other) {
    if (other.occurrence <= key.occurrence) key = std::move(other);
  }

  ByteReader reader_;
  ExactSums source_;
  ExactSums& target_;
  const KeyTranslator& translate_key_;
  size_t source_index_ = 0;
  std::vector<Run> runs_;
};

void SumTree::Key::write(ByteWriter& writer) const {
  writer.write_bytes(bytes);
  writer.write_varint(occurrence.first);
  writer.write_varint(occurrence.second);
}

void SumTree::add_encoded_sum(ByteView encoding, const KeyTranslator& translate_key) {
  Merger(encoding, sums_, translate_key).add_to(root_);
}

Bytes SumTree::encode_subtree(const Node& node) const {
  Bytes shape;
  ByteWriter shape_writer(shape);
  std::vector<Run> runs;
  write_shape(shape_writer, node, runs);
  const bool is_ordered = runs.size() == 1 && runs[0].length == sums_.get_size();
  ExactSums ordered_sums;
  if (!is_ordered && !runs.empty()) {
    ordered_sums.append_empty_sums(runs.back().target_index + runs.back().length);
    for (const Run& run : runs) ordered_sums.add_sums(sums_, run);
  }
  const ExactSums& sums = is_ordered ? sums_ : ordered_sums;
  Bytes encoding;
  encoding.reserve(sums.estimate_encoded_size() + shape.size() + kSpareCapacity);
  ByteWriter writer(encoding);
  sums.write(writer);
  encoding += shape;
  return encoding;
}

}  // namespace alate
