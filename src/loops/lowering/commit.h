#pragma once

#include <optional>
#include "loops/translation/object_model.h"
#include "loops/workspace.h"

namespace alate {
class Heap;
}

namespace alate::loops {

/// Where the workspace has the word of a node.
struct Location {
  uint64_t read_word(const uint64_t* words, int64_t iteration) const {
    return words[offset + stride * iteration] + words[step_offset] * (iteration + step_count);
  }

  uint32_t offset = workspace::kZero;
  uint32_t stride = 0;  ///< 1 for a column.
  /// For an induction: its step, and how many steps it is ahead of the iteration.
  uint32_t step_offset = workspace::kZero;
  uint32_t step_count = 0;
};

/// What is left to C++ after the programs of a batch have run.
struct CommitPlan {
  /// How to make the Value of a Term.
  struct Recipe {
    Representation representation;
    uint32_t index = 0;  ///< Into `objects`, or `variables` for kOpaque. A number has its NodeId.
    Location words[3];
  };
  struct Object {
    VirtualObject::Layout layout;
    ObjectType type;
    uint32_t expected_length;  ///< See VirtualObject.
    std::vector<Recipe> fields;
  };
  struct Destination {
    ObjectType type;
    Location object;
    Location index;
  };
  struct Store {
    Destination destination;
    Location mask;
    Recipe content;
  };
  struct Variable {
    int register_index;  ///< -1 for a promoted word.
    Destination destination;
    Location initial;  ///< Only for an opaque variable.
    Recipe next;
  };

  /// See Accumulations.
  struct Log {
    Location offset;
    Location length;
  };

  std::vector<Object> objects;
  std::vector<Store> stores;
  std::vector<Destination> scratch_arrays;  ///< Each `index` is a ScratchArray::offset.
  std::vector<Variable> variables;          ///< The opaque ones are first.
  size_t opaque_count = 0;
  std::optional<Log> log;
  bool reads_private_memory = false;
};

/// Inside `gradient`: adds the TapeNode of a float that the commit is about to make.
class DerivativeSource {
 public:
  virtual uint64_t add_result_node(NodeId id, int64_t iteration) = 0;
  virtual uint64_t add_private_node(size_t word_index, int64_t iteration) = 0;

 protected:
  ~DerivativeSource() = default;
};

struct BatchMemory {
  const uint64_t* words;
  const uint64_t* private_words;
  size_t lane_count;  ///< The stride of `private_words`.
  DerivativeSource* derivatives = nullptr;
};

/// The Value of a Representation::kNumber. Allocates without checking the limit.
Value make_number_value(Heap& heap, double numerator, bool is_exact, double denominator);

/// Stores into a slot or a pair, with the write barrier. `object` must not be shared.
void store_field_value(Heap& heap, Value object, size_t index, Value content);

/// Advances `frame` and the heap by `iteration_count` iterations, which is positive. Cannot fail.
void commit_batch(const CommitPlan& plan, const BatchMemory& memory, int64_t iteration_count,
                  Heap& heap, Value* frame);

}  // namespace alate::loops
