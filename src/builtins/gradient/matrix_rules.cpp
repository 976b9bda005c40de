// The derivative rules for the steps of lib/tables/matrix.scm. A matrix is a vector of f64vectors
// or differentiated vectors.
#include "builtins/data/nested_arrays.h"
#include "builtins/gradient/matrix_steps.h"
#include "builtins/gradient/rules.h"

namespace alate {
namespace {

/// A pair (start . end), which the library has checked.
struct IndexRange {
  IndexRange(size_t first, size_t last) : start(first), end(last) {}
  explicit IndexRange(Value pair)
      : start(convert_argument<size_t>(convert_argument<PairRef>(pair).get_car())),
        end(convert_argument<size_t>(get_cdr(pair))) {}
  size_t get_size() const { return end - start; }

  size_t start;
  size_t end;
};

bool is_differentiated_matrix(Value matrix) {
  return VectorRef::matches(matrix) &&
         std::ranges::any_of(VectorRef(matrix).get_slots(), is_differentiated_vector);
}

bool has_differentiated_matrix(const RuleCall& call) {
  return std::ranges::any_of(call.arguments, is_differentiated_matrix);
}

Value get_row(Value matrix, size_t row, size_t min_length) {
  const Value vector = select_range(convert_argument<VectorRef>(matrix), row, row + 1)[0];
  select_range(is_differentiated_vector(vector) ? F64VectorRef(vector)
                                                : convert_argument<F64VectorRef>(vector),
               0, min_length);
  return vector;
}

TapeMatrix load_block(Value matrix, IndexRange rows, IndexRange columns) {
  TapeMatrix block{{rows.get_size(), columns.get_size()}, {rows.get_size(), columns.get_size()}};
  for (size_t row = 0; row < rows.get_size(); ++row) {
    const Value vector = get_row(matrix, rows.start + row, columns.end);
    for (size_t column = 0; column < columns.get_size(); ++column) {
      const TapeNumber number = decode_element(load_element_word(vector, columns.start + column));
      block.values[row][column] = number.value;
      block.nodes[row][column] = number.node;
    }
  }
  return block;
}

IndexRange get_rows(Value matrix) { return {0, convert_argument<VectorRef>(matrix).get_length()}; }

TapeMatrix load_matrix(Value matrix) {
  return load_block(matrix, get_rows(matrix), {0, get_element_words(get_row(matrix, 0, 0)).size()});
}

/// Stores `block` from `first_row` and `first_column`, with a new node for each element. If
/// `is_lower`, it omits the elements above the diagonal of `matrix`.
void store_block(const RuleCall& call, Value matrix, size_t first_row, size_t first_column,
                 TapeMatrix& block, bool is_lower = false) {
  for (size_t row = 0; row < block.values.row_count; ++row) {
    Value vector = get_row(matrix, first_row + row, first_column + block.values.column_count);
    if (!is_differentiated_vector(vector)) {
      // Compiled code may know the type of the row itself.
      const Value source = std::exchange(
          vector, call.heap.allocate_array<F64VectorRef>(get_element_words(vector).size()));
      for (size_t index = 0; uint64_t & word : get_element_words(vector))
        word = load_element_word(source, index++);
      mark_vector_differentiated(call.heap, call.tape, vector);
      call.heap.store_slot(matrix, first_row + row, vector);
    }
    for (size_t column = 0; column < block.values.column_count; ++column) {
      const bool is_omitted = is_lower && first_column + column > first_row + row;
      const TapeNode node = is_omitted ? kPlainNode : call.tape.add_nodes();
      block.nodes[row][column] = node;
      if (is_omitted) continue;
      get_element_words(vector)[first_column + column] =
          encode_element(call.tape, {block.values[row][column], node});
    }
  }
  call.heap.charge_fuel(4 * block.values.elements.size());
}

/// Gives each element of the new `matrix` a node.
TapeMatrix differentiate_result(const RuleCall& call, Value matrix) {
  TapeMatrix result = load_matrix(matrix);
  store_block(call, matrix, 0, 0, result);
  return result;
}

Value make_plain_matrix(Heap& heap, Value matrix) {
  return tabulate_vector(heap, get_rows(matrix).end, [&](size_t row) {
    return make_plain_sequence(heap, load_slot(matrix, row));
  });
}

void add_block_product(const RuleCall& call, IndexRange rows, IndexRange columns, double sign,
                       TapeMatrix left, TapeMatrix right, bool is_lower) {
  TapeMatrix initial = load_block(call.arguments[0], rows, columns);
  TapeMatrix result = initial;
  accumulate_product(result.values, sign, left.values, right.values);
  store_block(call, call.arguments[0], rows.start, columns.start, result, is_lower);
  call.tape.add_step(make_product_step(std::move(result), std::move(initial), sign, std::move(left),
                                       std::move(right)));
}

Value differentiate_product(const RuleCall& call) {
  if (!has_differentiated_matrix(call)) return kNotDifferentiated;
  const IndexRange rows(call.arguments[3]), columns(call.arguments[4]), terms(call.arguments[5]);
  add_block_product(call, rows, columns, 1, load_block(call.arguments[1], rows, terms),
                    load_block(call.arguments[2], terms, columns), /*is_lower=*/false);
  return kUnspecified;
}

Value differentiate_symmetric_product(const RuleCall& call) {
  if (!has_differentiated_matrix(call)) return kNotDifferentiated;
  IndexRange rows(call.arguments[3]);
  const IndexRange columns(call.arguments[4]), terms(call.arguments[5]);
  if (rows.end <= columns.start) return kUnspecified;
  rows.start = std::max(rows.start, columns.start);
  add_block_product(call, rows, columns, convert_to_double(call.arguments[2]),
                    load_block(call.arguments[1], rows, terms),
                    load_block(call.arguments[1], columns, terms).make_transpose(),
                    /*is_lower=*/true);
  return kUnspecified;
}

Value differentiate_cholesky_panel(const RuleCall& call) {
  if (!has_differentiated_matrix(call)) return kNotDifferentiated;
  const Value matrix = call.arguments[0];
  const IndexRange columns(call.arguments[1]);
  TapeMatrix panel = load_block(matrix, {columns.start, get_rows(matrix).end}, columns);
  const Value rows = tabulate_vector(call.heap, panel.values.row_count, [&](size_t row) {
    return build_array<F64VectorRef>(call.heap, columns.get_size(), [&](double* elements) {
      std::copy_n(panel.values[row], columns.get_size(), elements);
    });
  });
  const Value pivot = call.call_plain(
      {rows, call.heap.make_pair(Value{}, convert_result(call.heap, columns.get_size()))});
  TapeMatrix factor = load_matrix(rows);
  store_block(call, matrix, columns.start, columns.start, factor, /*is_lower=*/true);
  if (!pivot.is_false()) return convert_result(call.heap, columns.start + pivot.get_fixnum());
  call.tape.add_step(make_cholesky_step(std::move(factor), std::move(panel)));
  return kFalse;
}

Value test_singular_factor(const RuleCall& call) {
  if (!has_differentiated_matrix(call) && !call.has_differentiated_argument())
    return kNotDifferentiated;
  return call.call_plain({make_plain_matrix(call.heap, call.arguments[0]),
                          make_plain_sequence(call.heap, call.arguments[1])});
}

Value copy_columns(const RuleCall& call) {
  if (!has_differentiated_matrix(call)) return kNotDifferentiated;
  const Value matrix = call.arguments[0];
  const IndexRange columns(call.arguments[1]);
  return tabulate_vector(call.heap, columns.get_size(), [&](size_t column) {
    return tabulate_elements(call, get_rows(matrix).end, [&](size_t row) {
      return load_element_word(get_row(matrix, row, columns.end), columns.start + column);
    });
  });
}

Value record_solution(const RuleCall& call, Value solution, Value matrix, Value right_side) {
  call.tape.add_step(make_solution_step(differentiate_result(call, solution), load_matrix(matrix),
                                        load_matrix(right_side)));
  return solution;
}

Value differentiate_linear_system(const RuleCall& call) {
  if (!has_differentiated_matrix(call)) return kNotDifferentiated;
  const Value matrix = call.arguments[0], right_side = call.arguments[1];
  const Value solution = call.call_plain(
      {make_plain_matrix(call.heap, matrix), make_plain_matrix(call.heap, right_side)});
  return record_solution(call, solution, matrix, right_side);
}

// The state of a solver for differentiated operands is a pair. Its car is the list of the plain
// arguments for a step, which starts with the plain state, and its cdr is the first operand.

template <bool kStepsNeedOperands>
Value make_solver_state(const RuleCall& call) {
  if (!has_differentiated_matrix(call)) return kNotDifferentiated;
  std::vector<Value> operands;
  for (const Value matrix : call.arguments)
    operands.push_back(make_plain_matrix(call.heap, matrix));
  const Value step_arguments = call.heap.make_pair(
      call.call_plain(operands), kStepsNeedOperands ? call.heap.make_list(operands) : kNull);
  return call.heap.make_pair(step_arguments, call.arguments[0]);
}

Value call_with_plain_state(const RuleCall& call) {
  if (!call.arguments[0].is_pair()) return kNotDifferentiated;
  return call.call_plain(get_list_elements(get_car(call.arguments[0])));
}

Value differentiate_least_squares(const RuleCall& call) {
  const Value solution = call_with_plain_state(call);
  if (!VectorRef::matches(solution)) return solution;
  return record_solution(call, solution, call.arguments[1], call.arguments[2]);
}

Value differentiate_eigenpairs(const RuleCall& call) {
  const Value pairs = call_with_plain_state(call);
  if (pairs == kNotDifferentiated) return pairs;
  const Value eigenvalues = call.heap.make_vector(1, get_car(pairs));
  TapeMatrix values = differentiate_result(call, eigenvalues);
  TapeMatrix vectors = differentiate_result(call, get_cdr(pairs));
  call.tape.add_step(make_eigen_step(std::move(values), std::move(vectors),
                                     load_matrix(get_cdr(call.arguments[0]))));
  return call.heap.make_pair(load_slot(eigenvalues, 0), get_cdr(pairs));
}

constexpr DerivativeRule kRules[] = {
    {"%add-matrix-product!", invoke_rule<differentiate_product>},
    {"%add-symmetric-product!", invoke_rule<differentiate_symmetric_product>},
    {"%factor-cholesky-panel!", invoke_rule<differentiate_cholesky_panel>},
    {"%singular-factor?", invoke_rule<test_singular_factor>},
    {"%copy-matrix-columns", invoke_rule<copy_columns>},
    {"%linear-solve", invoke_rule<differentiate_linear_system>},
    {"%make-row-reducer", invoke_rule<make_solver_state<true>>},
    {"%advance-row-reducer!", invoke_rule<differentiate_least_squares>},
    {"%make-eigen-solver", invoke_rule<make_solver_state<false>>},
    {"%advance-eigen-solver!", invoke_rule<call_with_plain_state>},
    {"%symmetric-eigen", invoke_rule<differentiate_eigenpairs>},
};

}  // namespace

std::span<const DerivativeRule> get_matrix_rules() { return kRules; }

}  // namespace alate
