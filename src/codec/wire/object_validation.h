#pragma once

#include <span>

#include "bytecode/code.h"
#include "value/header.h"

// The checks that make objects from a peer safe for the collector, the VM and the built-in
// procedures. Each throws DecodeError. Hash tables and stack frames are checked where they are
// used.

namespace alate {

char32_t check_code_point(uint64_t code_point);

/// Accepts fixnums, floats, characters and the constants.
void check_immediate(Value value);

/// Checks the type, the flags and the length, and that at most `max_word_count` words are needed.
void check_header(Header header, size_t max_word_count);

/// Whether check_contents does anything for an object of `type`.
bool has_constrained_contents(ObjectType type);

/// Checks the invariants of the object at `object`, whose header and pointers are valid. Offsets
/// are relative to `base`.
void check_contents(const Value* object, const Value* base);

/// Checks the names in `definition`, adds the nested lambdas `children`, and verifies the result.
const Code& create_decoded_code(CodeDefinition definition, std::span<const Value> children);

/// The closure of the built-in or library procedure `name`.
Value get_named_procedure(std::string_view name);

}  // namespace alate
