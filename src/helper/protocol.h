#pragma once

#include <stdexcept>

#include "base/content_hash.h"
#include "helper/channel.h"

// The requests to a helper process. A helper runs the node's own executable, so the encoding has no
// version. A request begins with its HelperOperation, and the reply follows the request in the
// channel. The reply of a failure is its message.

namespace alate {

/// The descriptors that a helper inherits.
enum HelperDescriptor : int { kMemoryDescriptor = 3, kSocketDescriptor, kLifetimeDescriptor };

enum class HelperOperation : uint8_t {
  /// A library's name. The reply is the path that the dynamic loader selects, or is empty for a
  /// library that every node has loaded.
  kLocateLibrary,
  /// A ForeignSignature, the library's content unless the helper has it, and a count of calls.
  /// Then, for each call, a ForeignSlot for each argument and one that receives the result. The
  /// reply has each string result that is not null.
  kCallForeign,
  // Each of the following continues with a count of threads. A table is as in sql/table_format.h.
  /// A query, a table of one row of parameters, a count of tables, and the name and content of
  /// each. The reply is a table.
  kRunQuery,
  /// A path or else an empty one and the file's content, a count of column names, and each name.
  /// The reply is a table.
  kReadParquet,
  /// A table, for each column an SQL type or an empty string, and the free bytes of the memory
  /// share.
  /// The reply is the file's content.
  kEncodeParquet,
};

/// Thrown in a helper. The node raises the message.
class HelperError : public std::runtime_error {
 public:
  explicit HelperError(const std::string& message, HelperStatus status = HelperStatus::kFailed)
      : std::runtime_error(message), status(status) {}
  HelperStatus status;
};

enum class ForeignType : uint8_t {
  kDouble,
  kFloat,
  kInt32,
  kInt64,
  kBool,
  kString,
  kVoid,
  kF64Vector,
  kBytevector,
};

constexpr bool is_pointer_type(ForeignType type) {
  return type == ForeignType::kString || type >= ForeignType::kF64Vector;
}

/// A number in its first bytes. For a pointer argument, the offset of its data in the channel.
using ForeignSlot = uint64_t;

/// Foreign procedures are stored with this encoding, so it must not change.
struct ForeignSignature {
  ContentHash library_hash;
  ByteView system_library;  ///< The name of a library that every node has loaded, or empty.
  ByteView symbol;
  ByteView argument_types;
  ForeignType result_type;

  ForeignType get_argument_type(size_t index) const {
    return static_cast<ForeignType>(argument_types[index]);
  }

  Bytes encode() const {
    Bytes bytes;
    ByteWriter writer(bytes);
    writer.write_fixed(library_hash);
    for (const ByteView field : {system_library, symbol, argument_types}) writer.write_bytes(field);
    writer.write_fixed(result_type);
    return bytes;
  }

  /// Throws DecodeError.
  static ForeignSignature decode(ByteView bytes) {
    ByteReader reader(bytes);
    return {reader.read_fixed<ContentHash>(), reader.read_bytes(), reader.read_bytes(),
            reader.read_bytes(), reader.read_fixed<ForeignType>()};
  }
};

}  // namespace alate
