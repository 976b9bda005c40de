#include "codec/procedure_hash.h"

#include <optional>

#include "bytecode/named_procedure.h"
#include "codec/graph_copy.h"
#include "codec/segments/stub_insertion.h"
#include "codec/value_numbering.h"
#include "codec/wire/graph_writer.h"
#include "value/symbol.h"

namespace alate {
namespace {

/// The graph of the closures that one closure calls by name.
class CallGraph {
 public:
  explicit CallGraph(Value root) {
    add_closure(root);
    for (size_t index = 0; index < vertices_.size(); ++index) describe_closure(index);
  }

  /// A send may merge equal closures, so a vertex that reaches no cycle is named by its own hash.
  /// The others are numbered by traversal from the root; sorting them could confuse equal members
  /// of a recursive group.
  ContentHash compute_hash() {
    hash_acyclic_vertices();
    if (vertices_[0].hash) return *vertices_[0].hash;
    Bytes bytes;
    ValueNumbering numbering;
    std::vector<size_t> order;
    const auto assign_number = [&](size_t index) {
      const auto [number, is_new] = numbering.assign_number(Value::from_fixnum(index));
      if (is_new) order.push_back(index);
      return number;
    };
    for (size_t position = assign_number(0); position < order.size(); ++position) {
      write_vertex(vertices_[order[position]], bytes, assign_number);
    }
    return compute_content_hash(bytes);
  }

 private:
  struct Vertex {
    Value closure;
    Bytes description;
    std::vector<size_t> callees;
    std::vector<size_t> callers;
    size_t hashed_callee_count = 0;
    std::optional<ContentHash> hash;
  };

  size_t add_closure(Value closure) {
    closure = resolve_stub(closure);
    const auto [index, is_new] = indexes_.assign_number(closure);
    if (is_new) vertices_.push_back({.closure = closure});
    return index;
  }

  void describe_variable(size_t index, Value content, ByteWriter& writer) {
    writer.write_byte(content.is_closure());
    if (!content.is_closure()) return;
    const size_t callee = add_closure(content);
    vertices_[index].callees.push_back(callee);
    vertices_[callee].callers.push_back(index);
  }

  void describe_constant(size_t index, Value constant, Bytes& bytes) {
    ByteWriter writer(bytes);
    describe_variable(index, constant, writer);
    if (constant.is_closure()) return;
    GraphCopy copy({.referenced_kinds = {}, .references_large_parts = false});
    const Value root = copy.add_root(constant);
    Dependencies dependencies;
    GraphWriter(bytes, dependencies).write_graph({root, copy.get_words()});
    for (const BlobPtr& blob : dependencies.blobs) writer.write_fixed(blob->get_hash());
  }

  void describe_lambda(size_t index, const CodeDefinition& definition, Value environment,
                       Bytes& bytes) {
    ByteWriter writer(bytes);
    for (const size_t number : std::initializer_list<size_t>{
             definition.required_count, definition.has_rest, definition.is_dispatcher,
             definition.free_count, definition.instructions.size(), definition.constants.size(),
             definition.global_names.size(), definition.children.size()}) {
      writer.write_varint(number);
    }
    for (const Instruction instruction : definition.instructions) writer.write_fixed(instruction);
    for (const Value constant : definition.constants) describe_constant(index, constant, bytes);
    size_t slot_index = EnvironmentRef::kFirstGlobalSlot;
    for (const Value name : definition.global_names) {
      const Value content = load_slot(environment, slot_index++);
      describe_variable(index, content, writer);
      if (!content.is_closure()) writer.write_bytes(Symbol::from_value(name).get_key());
    }
  }

  void describe_closure(size_t index) {
    const ClosureRef closure(vertices_[index].closure);
    Bytes bytes;
    ByteWriter writer(bytes);
    if (is_in_shared_space(closure) &&
        find_owner(closure).get_type() == ObjectType::kNamedProcedure) {
      writer.write_bytes(static_cast<const NamedProcedure&>(find_owner(closure)).get_name());
      vertices_[index].description = std::move(bytes);
      return;
    }
    writer.write_bytes("");
    std::vector<std::pair<const Code*, Value>> lambdas = {
        {&closure.get_code(), closure.get_environment()}};
    while (!lambdas.empty()) {
      const auto [code, environment] = lambdas.back();
      lambdas.pop_back();
      describe_lambda(index, code->get_definition(), environment, bytes);
      size_t slot_index = EnvironmentRef::get_child_slot(*code, 0);
      for (const Code* child : code->get_definition().children) {
        lambdas.emplace_back(
            child, environment.is_false() ? kFalse : load_slot(environment, slot_index++));
      }
    }
    for (size_t free_index = 0; free_index < closure.get_free_count(); ++free_index) {
      describe_variable(index, closure.get_free_variable(free_index), writer);
    }
    vertices_[index].description = std::move(bytes);
  }

  template <typename AssignNumber>
  void write_vertex(const Vertex& vertex, Bytes& bytes, const AssignNumber& assign_number) const {
    ByteWriter writer(bytes);
    writer.write_bytes(vertex.description);
    for (const size_t callee : vertex.callees) {
      const std::optional<ContentHash>& hash = vertices_[callee].hash;
      writer.write_varint(hash ? 0 : 1 + assign_number(callee));
      if (hash) writer.write_fixed(*hash);
    }
  }

  void hash_acyclic_vertices() {
    std::vector<size_t> ready_indexes;
    for (size_t index = 0; index < vertices_.size(); ++index) {
      if (vertices_[index].callees.empty()) ready_indexes.push_back(index);
    }
    while (!ready_indexes.empty()) {
      Vertex& vertex = vertices_[ready_indexes.back()];
      ready_indexes.pop_back();
      Bytes bytes;
      write_vertex(vertex, bytes, std::identity());
      vertex.hash = compute_content_hash(bytes);
      for (const size_t caller : vertex.callers) {
        if (++vertices_[caller].hashed_callee_count == vertices_[caller].callees.size()) {
          ready_indexes.push_back(caller);
        }
      }
    }
  }

  std::vector<Vertex> vertices_;
  ValueNumbering indexes_;
};

}  // namespace

ContentHash compute_procedure_hash(ClosureRef closure) { return CallGraph(closure).compute_hash(); }

}  // namespace alate
