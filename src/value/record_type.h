#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "value/node_object.h"

namespace alate {

/// A record type, interned per node by scope, name and field names. Immutable.
class RecordType final : public TypedNodeObject<RecordType, ObjectType::kRecordType> {
 public:
  static constexpr std::string_view kTypeName = "a record type";

  /// `scope` is the library of a top-level type, or bytes that are unique to a local one.
  static RecordType& intern(std::string_view scope, std::string_view name,
                            std::span<const std::string> field_names);
  /// Returns the scope of a top-level type of `library` whose name a macro has introduced.
  static std::string qualify_scope(std::string_view library, std::string_view qualifier);
  /// Interns the type whose get_key() is `key` on any node. Throws DecodeError if it is malformed.
  static RecordType& intern_key(ByteView key);

  ~RecordType() override;
  std::string describe() const override;
  size_t get_memory_size() const override {
    return NodeObject::get_memory_size() + 2 * key_.size() + std::span(field_names_).size_bytes();
  }

  ByteView get_key() const { return key_; }
  std::string_view get_name() const { return name_; }
  std::span<const std::string> get_field_names() const { return field_names_; }
  /// Whether this type is `other` with a qualified scope. Version 0.2.0 stored its records with the
  /// type `other`.
  bool is_qualified_form_of(const RecordType& other) const;

 private:
  friend struct RecordTypeLayout;

  RecordType(ByteView key, std::string_view name, std::vector<std::string> field_names)
      : key_(key),
        name_(name),
        field_names_(std::move(field_names)),
        field_count_(field_names_.size()) {}

  Bytes key_;
  std::string name_;
  std::vector<std::string> field_names_;
  size_t field_count_;  // Read by native code.
};

}  // namespace alate
