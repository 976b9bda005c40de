#include "compiler/syntax/datum.h"

#include <boost/unordered/unordered_flat_map.hpp>

#include "codec/segments/freeze.h"
#include "data/number_text.h"
#include "data/numeric_vectors.h"
#include "value/call_limits.h"
#include "value/generated_symbol.h"
#include "value/symbol.h"
#include "value/utf8.h"

namespace alate {
namespace {

thread_local size_t literal_heap_depth = 0;

class DatumBuilder {
 public:
  explicit DatumBuilder(Heap& heap) : heap_(heap) {}

  Value build_datum(const Syntax& syntax) {
    if (syntax.kind == SyntaxKind::kValue) return syntax.value;
    if (syntax.is_identifier()) return intern_symbol(syntax.text);
    check_stack_depth(syntax.position);
    if (syntax.kind == SyntaxKind::kBackReference) return build_datum(*syntax.tail);
    // Macros also share unlabeled syntax, possibly exponentially often.
    if (const auto found = built_.find(&syntax); found != built_.end()) return found->second;
    if (syntax.is_list()) return build_list(syntax);
    if (syntax.kind == SyntaxKind::kVector) return build_vector(syntax);
    const Value datum = build_atom(syntax);
    return built_[&syntax] = datum;
  }

 private:
  Value build_atom(const Syntax& syntax) {
    if (syntax.kind == SyntaxKind::kString) return heap_.make_string(syntax.text);
    if (syntax.kind == SyntaxKind::kNumber)
      return parse_number(heap_, syntax.text).value_or(kFalse);
    std::vector<Value> elements;
    for (const Syntax* item : syntax.items) elements.push_back(build_datum(*item));
    return make_numeric_vector(heap_, syntax.text, elements).value_or(kFalse);
  }

  Value build_list(const Syntax& syntax) {
    Value list = kNull;
    for (size_t count = 0; count < syntax.items.size(); ++count)
      list = heap_.make_pair(kFalse, list);
    built_[&syntax] = list;
    Value last_pair = list;
    Value pair = list;
    for (const Syntax* item : syntax.items) {
      initialize_car(pair, build_datum(*item));
      last_pair = std::exchange(pair, get_cdr(pair));
    }
    if (syntax.tail) initialize_cdr(last_pair, build_datum(*syntax.tail));
    return list;
  }

  Value build_vector(const Syntax& syntax) {
    const Value vector = built_[&syntax] = heap_.make_vector(syntax.items.size(), kFalse);
    for (size_t index = 0; index < syntax.items.size(); ++index) {
      initialize_slot(vector, index, build_datum(*syntax.items[index]));
    }
    return vector;
  }

  Heap& heap_;
  boost::unordered_flat_map<const Syntax*, Value> built_;
};

class SyntaxBuilder {
 public:
  SyntaxBuilder(Arena& arena, Value root) : arena_(arena) {
    for (std::vector<Value> pending{root}; !pending.empty();) {
      const Value datum = pending.back();
      pending.pop_back();
      arena.count_source_datum();
      if (!is_compound(datum) || ++occurrences_[datum].count > 1) continue;
      if (datum.is_pair()) {
        pending.insert(pending.end(), {get_car(datum), get_cdr(datum)});
      } else {
        std::ranges::copy(VectorRef(datum).get_slots(), std::back_inserter(pending));
      }
    }
  }

  const Syntax* build_syntax(Value datum) {
    check_stack_depth({});
    check_expansion_size(arena_, {});
    if (!is_compound(datum)) return arena_.create(build_atom(datum));
    Occurrence& occurrence = occurrences_.at(datum);
    if (occurrence.syntax) return occurrence.syntax;
    Syntax* syntax =
        arena_.create(Syntax{.kind = datum.is_pair() ? SyntaxKind::kList : SyntaxKind::kVector});
    if (occurrence.count > 1) {
      occurrence.syntax = arena_.create(Syntax{.kind = SyntaxKind::kBackReference, .tail = syntax});
    }
    build_items(datum, *syntax);
    return occurrence.syntax = syntax;
  }

 private:
  struct Occurrence {
    size_t count = 0;
    const Syntax* syntax = nullptr;  // A kBackReference until the conversion is complete.
  };

  static bool is_compound(Value datum) { return datum.is_pair() || VectorRef::matches(datum); }

  /// Returns whether following cdrs from `pair` returns to it or enters another cycle.
  bool is_circular(Value pair) const {
    for (size_t count = 0; count <= occurrences_.size(); ++count, pair = get_cdr(pair)) {
      if (!pair.is_pair()) return false;
    }
    return true;
  }

  /// A shared tail is copied, so that forms that share one stay proper lists.
  void build_items(Value datum, Syntax& syntax) {
    std::vector<const Syntax*> items;
    if (datum.is_pair()) {
      const bool stops_at_shared_pair = is_circular(datum);
      do {
        items.push_back(build_syntax(get_car(datum)));
        datum = get_cdr(datum);
      } while (datum.is_pair() && !(stops_at_shared_pair && occurrences_.at(datum).count > 1));
      if (!datum.is_null()) syntax.tail = build_syntax(datum);
    } else {
      for (const Value element : VectorRef(datum).get_slots())
        items.push_back(build_syntax(element));
    }
    syntax.items = arena_.copy_array<const Syntax*>(items);
  }

  Syntax build_atom(Value datum) {
    auto make_text = [&](SyntaxKind kind, std::string_view text) {
      return Syntax{.kind = kind, .text = arena_.copy_text(text)};
    };
    if (datum.is_null()) return {.kind = SyntaxKind::kList};
    if (is_symbol(datum))
      return make_text(SyntaxKind::kIdentifier, export_symbol_key(Symbol::from_value(datum)));
    if (StringRef::matches(datum))
      return make_text(SyntaxKind::kString, encode_utf8(StringRef(datum)));
    if (datum.is_pointer() && is_number(datum))
      return make_text(SyntaxKind::kNumber, format_number(datum));
    if (datum.is_pointer()) arena_.record_object();
    return {.kind = SyntaxKind::kValue, .value = datum};
  }

  Arena& arena_;
  boost::unordered_flat_map<Value, Occurrence> occurrences_;  // Of each pair and vector.
};

}  // namespace

LiteralHeap::LiteralHeap() {
  ++literal_heap_depth;
  get_heap().set_allocation_limit(get_temporary_limit());
}

LiteralHeap::~LiteralHeap() {
  if (--literal_heap_depth == 0 && get_heap().get_size() > 0) get_heap().discard();
}

Heap& LiteralHeap::get_heap() const {
  thread_local Heap heap;
  return heap;
}

Value convert_syntax_to_datum(Heap& heap, const Syntax& syntax) {
  return DatumBuilder(heap).build_datum(syntax);
}

const Syntax& convert_datum_to_syntax(Arena& arena, Value datum) {
  return *SyntaxBuilder(arena, datum).build_syntax(datum);
}

VectorRef freeze_literals(SyntaxSpan literals) {
  const LiteralHeap scratch;
  const Value values =
      convert_syntax_to_datum(scratch.get_heap(), {.kind = SyntaxKind::kVector, .items = literals});
  return VectorRef(freeze_value(scratch.get_heap(), values, SegmentKind::kLiteral));
}

}  // namespace alate
