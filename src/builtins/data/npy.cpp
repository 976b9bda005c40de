// Conversion between NumPy's .npy format and nested vectors, for lib/tables/data_files.scm.

#include <bit>
#include <charconv>

#include "builtins/data/nested_arrays.h"
#include "value/call_limits.h"

namespace alate {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr std::string_view kMagic = "\x93NUMPY";
constexpr size_t kMaxDimensionCount = 32;

/// Returns NumPy's code without the byte order, such as "f8".
template <typename Element>
std::string get_type_code() {
  const char integer_kind = std::is_signed_v<Element> ? 'i' : 'u';
  return {std::floating_point<Element> ? 'f' : integer_kind, '0' + sizeof(Element)};
}

std::string_view take_bytes(std::string_view& input, size_t count) {
  if (count > input.size()) throw_error("the header is truncated");
  return std::exchange(input, input.substr(count)).substr(0, count);
}

/// Returns the text of `header` between `prefix` and the next `terminator`.
std::string_view get_header_field(std::string_view header, std::string_view prefix,
                                  char terminator) {
  const size_t offset = header.find(prefix);
  if (offset == std::string_view::npos) {
    throw_error("the header does not describe a numeric array: it lacks {}", prefix);
  }
  header.remove_prefix(offset + prefix.size());
  return take_bytes(header, header.find(terminator));
}

std::vector<size_t> parse_shape(std::string_view text) {
  std::vector<size_t> shape;
  while (!text.empty()) {
    const auto [end, error] = std::from_chars(text.begin(), text.end(), shape.emplace_back());
    if (error != std::errc() || shape.size() > kMaxDimensionCount) throw_error("invalid shape");
    text.remove_prefix(end - text.begin());
    if (text.starts_with(',')) text.remove_prefix(1);
  }
  return shape;
}

class NpyReader {
 public:
  NpyReader(Heap& heap, std::string_view bytes) : heap_(heap), data_(bytes) {
    if (!data_.starts_with(kMagic)) throw_error("the input is not in .npy format");
    const int version = static_cast<uint8_t>(take_bytes(data_, kMagic.size() + 2)[kMagic.size()]);
    if (version < 1 || version > 3) throw_error("unsupported format version {}", version);
    uint32_t header_size = 0;
    const std::string_view size_bytes = take_bytes(data_, version == 1 ? 2 : 4);
    std::memcpy(&header_size, size_bytes.data(), size_bytes.size());
    std::string header(take_bytes(data_, header_size));
    std::erase(header, ' ');
    dtype_ = get_header_field(header, "'descr':'", '\'');
    is_column_major_ = get_header_field(header, "'fortran_order':", '}').starts_with("True");
    shape_ = parse_shape(get_header_field(header, "'shape':(", ')'));
  }

  Value read_array() {
    Value array = kFalse;
    const bool is_supported = find_numeric_vector_type([&]<typename Array>() {
      if (dtype_.size() != 3 || !dtype_.ends_with(get_type_code<ElementOf<Array>>())) return false;
      compute_strides(sizeof(ElementOf<Array>));
      array = read_subarray<Array>(0, 0);
      return true;
    });
    if (is_supported) return array;
    throw_error("unsupported dtype {:.20}; expected integers, float32 or float64", dtype_);
  }

 private:
  void compute_strides(size_t element_size) {
    size_t size = element_size;
    strides_.resize(shape_.size());
    for (size_t index = 0; index < shape_.size(); ++index) {
      const size_t axis = is_column_major_ ? index : shape_.size() - 1 - index;
      strides_[axis] = size;
      if (__builtin_mul_overflow(size, shape_[axis], &size)) throw_error("invalid shape");
    }
    if (size != data_.size()) {
      throw_error("the shape needs {} bytes of data, but the input has {}", size, data_.size());
    }
  }

  template <typename Element>
  Element read_element(size_t offset) const {
    std::array<char, sizeof(Element)> bytes;
    std::memcpy(bytes.data(), data_.data() + offset, bytes.size());
    if (dtype_[0] == '>') std::ranges::reverse(bytes);
    return std::bit_cast<Element>(bytes);
  }

  template <typename Array>
  Value read_subarray(size_t axis, size_t offset) const {
    using Element = ElementOf<Array>;
    if (shape_.empty()) return box_element(heap_, read_element<Element>(offset));
    if (axis + 1 < shape_.size()) {
      return tabulate_vector(heap_, shape_[axis], [&](size_t index) {
        return read_subarray<Array>(axis + 1, offset + index * strides_[axis]);
      });
    }
    return build_array<Array>(heap_, shape_[axis], [&](Element* elements) {
      for (size_t index = 0; index < shape_[axis]; ++index) {
        elements[index] = read_element<Element>(offset + index * strides_[axis]);
      }
    });
  }

  Heap& heap_;
  std::string_view data_;
  std::string dtype_;
  bool is_column_major_ = false;
  std::vector<size_t> shape_;
  std::vector<size_t> strides_;  ///< In bytes.
};

Value decode_npy(Heap& heap, BytevectorRef bytes) {
  return NpyReader(heap, get_bytes(bytes)).read_array();
}

std::string get_row_type_code(Value row) {
  std::string code;
  const bool is_numeric = visit_numeric_vector(
      row, [&]<typename Element>(std::span<const Element>) { code = get_type_code<Element>(); });
  if (!is_numeric) throw_type_error("a list, vector or numeric vector", row);
  return code;
}

std::string format_header(std::string_view type_code, Value outer_shape, size_t row_length) {
  constexpr size_t kAlignment = 64;
  constexpr size_t kPrefixSize = kMagic.size() + 4;
  std::string text = fmt::format("{{'descr': '<{}', 'fortran_order': False, 'shape': (", type_code);
  for (const Value length : ListElements(outer_shape)) {
    text += fmt::format("{},", convert_argument<size_t>(length));
  }
  text += fmt::format("{},)}}", row_length);
  const size_t size = ((kPrefixSize + text.size()) / kAlignment + 1) * kAlignment - kPrefixSize;
  const std::string version_and_size = {1, 0, static_cast<char>(size),
                                        static_cast<char>(size >> 8)};
  return fmt::format("{}{}{:<{}}\n", kMagic, version_and_size, text, size - 1);
}

size_t get_row_length(Value row) {
  size_t length = 0;
  visit_numeric_vector(row, [&](auto elements) { length = elements.size(); });
  return length;
}

BytevectorRef encode_npy(Heap& heap, Value outer_shape, PairRef rows) {
  const std::string type_code = get_row_type_code(rows.get_car());
  const size_t row_length = get_row_length(rows.get_car());
  std::string bytes = format_header(type_code, outer_shape, row_length);
  for (const Value row : ListElements(rows)) {
    if (get_row_type_code(row) != type_code || get_row_length(row) != row_length) {
      throw_type_error(fmt::format("a row of {} elements of dtype {}", row_length, type_code), row);
    }
    check_temporary_size(bytes.size() + get_raw_bytes(row).size(), "the .npy data");
    bytes += get_raw_bytes(row);
  }
  heap.charge_fuel(bytes.size() / 8);
  return heap.make_bytevector(bytes);
}

constexpr Builtin kNpyBuiltins[] = {
    {"(%read-npy bytes)", "Decodes the content of a .npy file.", invoke_builtin<decode_npy>},
    {"(%write-npy outer-shape rows)",
     "Encodes a list of numeric vectors. `outer-shape` lists all dimensions but the last.",
     invoke_builtin<encode_npy>},
};

const BuiltinTopic kTopic("Tables", kNpyBuiltins, BuiltinEffect::kComputes);

}  // namespace
}  // namespace alate
