#pragma once

#include <map>
#include <random>
#include <tuple>

#include "cluster/request_service.h"
#include "cluster/service_frames.h"
#include "unit/golden_file.h"

namespace alate {

/// A tuple describes the layout of a frame that is encoded by hand.
template <typename... Fields>
struct FieldCodec<std::tuple<Fields...>> {
  static void write(ByteWriter& writer, const std::tuple<Fields...>& fields) {
    std::apply([&](const auto&... field) { (write_field(writer, field), ...); }, fields);
  }
  static std::tuple<Fields...> read(ByteReader& reader) {
    return std::tuple<Fields...>{read_field<Fields>(reader)...};
  }
};

/// One sample of each kind of frame, request and reply. Name the fields of a sample and give them
/// distinct values, so that exchanging two of them changes its bytes.
class FrameSamples {
 public:
  static std::string format_frame_kind(ServiceId service, int index) {
    return fmt::format("{}/{}", static_cast<int>(service), index);
  }

  /// Replaces any earlier sample of `kind`. The type of `sample` is the layout of that kind.
  template <typename T>
  void add_sample(const std::string& kind, const T& sample) {
    samples_[kind] = {encode_frame(sample),
                      [](ByteView bytes) { return encode_frame(decode_frame<T>(bytes)); }};
  }
  /// `fields` follow the first byte of the frame, which is `index`.
  template <typename Index, typename T>
  void add_frame(ServiceId service, Index index, const T& fields) {
    const auto byte = static_cast<uint8_t>(index);
    add_sample(format_frame_kind(service, byte), std::make_tuple(byte, fields));
  }
  /// Does not compile unless each frame of the service has a sample.
  template <ServiceId kId, typename... Frames>
  void add_frames(ServiceFrames<kId, Frames...> /*service*/,
                  const std::type_identity_t<Frames>&... frames) {
    (add_frame(kId, ServiceFrames<kId, Frames...>::template get_index<Frames>(), frames), ...);
  }
  template <typename Request, typename Reply>
  void add_method(std::string_view method, const Request& request, const Reply& reply) {
    add_sample(fmt::format("{}/request", method), request);
    add_sample(fmt::format("{}/reply", method), reply);
  }
  template <TypedRequest Request>
  void add_request(const Request& request, const typename Request::Reply& reply = {}) {
    add_method(Request::kMethod, request, reply);
  }

  /// Returns why `bytes` does not have the layout of the sample of `kind`, or an empty string.
  std::string find_mismatch(const std::string& kind, ByteView bytes) const {
    const auto sample = samples_.find(kind);
    if (sample == samples_.end()) return "it has no sample";
    try {
      return sample->second.decode_and_encode(bytes) == bytes ? "" : "decoding changes it";
    } catch (const DecodeError& error) {
      return error.what();
    }
  }

  void expect_golden_file(std::string_view name) const {
    std::string lines;
    for (const auto& [kind, sample] : samples_) {
      lines += fmt::format("{} 0x{}\n", kind, boost::algorithm::hex_lower(sample.bytes));
      EXPECT_EQ(find_mismatch(kind, sample.bytes), "") << kind;
    }
    EXPECT_EQ(lines, read_wire_golden_file(name, lines)) << kWireChangeAdvice;
  }

  /// A damaged sample is either refused with DecodeError, or is another valid frame.
  void expect_safe_decoding_of_mutations() const {
    constexpr int kMutationCount = 300;
    std::mt19937_64 random(1);
    for (const auto& [kind, sample] : samples_) {
      for (int count = 0; count < kMutationCount; ++count) {
        Bytes bytes = sample.bytes;
        const size_t offset = random() % (bytes.size() + 1);
        const size_t removed_size = count % 4 == 0 ? Bytes::npos : random() % 2;
        bytes.replace(offset, removed_size, random() % 2, static_cast<char>(random()));
        try {
          bytes = sample.decode_and_encode(bytes);
        } catch (const DecodeError&) {
          continue;
        }
        ASSERT_EQ(find_mismatch(kind, bytes), "") << kind << ' ' << boost::algorithm::hex(bytes);
      }
    }
  }

 private:
  struct Sample {
    Bytes bytes;
    Bytes (*decode_and_encode)(ByteView) = nullptr;
  };

  std::map<std::string, Sample> samples_;
};

}  // namespace alate
