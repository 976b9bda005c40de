#include "data/csv/encoding.h"

#include <iconv.h>

#include <cerrno>
#include <memory>

#include "data/errors.h"

namespace alate {

std::string convert_to_utf8(std::string_view bytes, const std::string& encoding) {
  iconv_t converter = iconv_open("UTF-8", encoding.c_str());
  if (converter == reinterpret_cast<iconv_t>(-1)) throw_error("unknown encoding \"{}\"", encoding);
  const std::unique_ptr<void, int (*)(iconv_t)> closer(converter, iconv_close);

  std::string text;
  char* input = const_cast<char*>(bytes.data());
  size_t input_size = bytes.size();
  for (bool is_last = false; !is_last;) {
    // A call without input writes what the converter has held back.
    is_last = input_size == 0;
    char buffer[4096];
    char* output = buffer;
    size_t output_size = sizeof(buffer);
    if (iconv(converter, is_last ? nullptr : &input, &input_size, &output, &output_size) ==
            SIZE_MAX &&
        errno != E2BIG) {
      throw_error("the byte at offset {} is not valid {}", input - bytes.data(), encoding);
    }
    text.append(buffer, output);
  }
  return text;
}

}  // namespace alate
