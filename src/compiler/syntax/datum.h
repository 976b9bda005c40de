#pragma once

#include "compiler/syntax/syntax.h"
#include "heap/heap.h"

// Conversion between Syntax and Values. Sharing and cycles are preserved in both directions.

namespace alate {

/// This thread's heap for temporary Values, which live until the outermost instance is destroyed.
class LiteralHeap {
 public:
  LiteralHeap();
  LiteralHeap(const LiteralHeap&) = delete;
  LiteralHeap& operator=(const LiteralHeap&) = delete;
  ~LiteralHeap();

  Heap& get_heap() const;
};

/// An alias becomes the symbol that it renames.
Value convert_syntax_to_datum(Heap& heap, const Syntax& syntax);

/// An object with no external representation becomes SyntaxKind::kValue, which is valid only until
/// the next collection.
const Syntax& convert_datum_to_syntax(Arena& arena, Value datum);

/// Returns a read-only vector of the values of `literals`.
VectorRef freeze_literals(SyntaxSpan literals);

}  // namespace alate
