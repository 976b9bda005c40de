#include "etcd/grpc_connection.h"

#include <nghttp2/nghttp2.h>

#include <boost/endian/arithmetic.hpp>

#include "base/check.h"

namespace alate {
namespace {

struct MessagePrefix {
  uint8_t is_compressed;
  boost::endian::big_uint32_t size;
};

ByteView view_buffer(const uint8_t* data, size_t size) {
  return {reinterpret_cast<const char*>(data), size};
}

}  // namespace

std::shared_ptr<GrpcConnection> GrpcConnection::create(Reactor& reactor) {
  std::shared_ptr<GrpcConnection> connection(new GrpcConnection(reactor));
  const std::weak_ptr weak_connection = connection;
  connection->stream_->on_input = [weak_connection](ByteQueue& input) {
    if (const auto self = weak_connection.lock()) self->handle_input(input);
  };
  connection->stream_->on_close = [weak_connection] {
    if (const auto self = weak_connection.lock()) self->end_call();
  };
  return connection;
}

// The callbacks only fill `call_`, because no exception may cross the library.
GrpcConnection::GrpcConnection(Reactor& reactor)
    : stream_(std::make_shared<StreamConnection>(reactor)) {
  nghttp2_session_callbacks* callbacks = nullptr;
  ALATE_CHECK(nghttp2_session_callbacks_new(&callbacks) == 0);
  nghttp2_session_callbacks_set_on_header_callback(
      callbacks, [](nghttp2_session*, const nghttp2_frame*, const uint8_t* name, size_t name_size,
                    const uint8_t* value, size_t value_size, uint8_t, void* call) {
        if (view_buffer(name, name_size) == "grpc-status")
          static_cast<Call*>(call)->has_succeeded = view_buffer(value, value_size) == "0";
        if (view_buffer(name, name_size) == "grpc-message" && value_size > 0)
          static_cast<Call*>(call)->error = view_buffer(value, value_size);
        return 0;
      });
  nghttp2_session_callbacks_set_on_data_chunk_recv_callback(
      callbacks,
      [](nghttp2_session*, uint8_t, int32_t, const uint8_t* data, size_t size, void* call) {
        static_cast<Call*>(call)->response.append(view_buffer(data, size));
        return 0;
      });
  nghttp2_session_callbacks_set_on_stream_close_callback(
      callbacks, [](nghttp2_session*, int32_t, uint32_t, void* call) {
        static_cast<Call*>(call)->has_ended = true;
        return 0;
      });
  nghttp2_session* session = nullptr;
  ALATE_CHECK(nghttp2_session_client_new(&session, callbacks, &call_) == 0);
  nghttp2_session_callbacks_del(callbacks);
  session_.reset(session, nghttp2_session_del);

  // The socket has its own flow control.
  const nghttp2_settings_entry window{NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE,
                                      NGHTTP2_MAX_WINDOW_SIZE};
  nghttp2_submit_settings(session, NGHTTP2_FLAG_NONE, &window, 1);
  nghttp2_session_set_local_window_size(session, NGHTTP2_FLAG_NONE, 0, NGHTTP2_MAX_WINDOW_SIZE);
}

void GrpcConnection::start_call(const std::string& path, Headers headers, ByteView request,
                                MessageCallback on_message, EndCallback on_end) {
  call_ = {std::move(on_message), std::move(on_end)};
  const MessagePrefix prefix{0, static_cast<uint32_t>(request.size())};
  call_.request.append(view_as_bytes(&prefix));
  call_.request.append(request);
  headers.insert(headers.begin(), {{":method", "POST"},
                                   {":scheme", "http"},
                                   {":authority", "localhost"},
                                   {":path", path},
                                   {"content-type", "application/grpc"},
                                   {"te", "trailers"}});
  std::vector<nghttp2_nv> fields;
  for (auto& [name, value] : headers) {
    fields.push_back({reinterpret_cast<uint8_t*>(name.data()),
                      reinterpret_cast<uint8_t*>(value.data()), name.size(), value.size()});
  }
  const auto read_request = [](nghttp2_session*, int32_t, uint8_t* buffer, size_t capacity,
                               uint32_t* flags, nghttp2_data_source*, void* call) {
    ByteQueue& unsent = static_cast<Call*>(call)->request;
    const size_t size = unsent.get_content().copy(reinterpret_cast<char*>(buffer), capacity);
    unsent.consume(size);
    if (unsent.is_empty()) *flags |= NGHTTP2_DATA_FLAG_EOF;
    return static_cast<ssize_t>(size);
  };
  const nghttp2_data_provider provider{.read_callback = read_request};
  // It fails once the stream ids are exhausted.
  if (nghttp2_submit_request(session_.get(), nullptr, fields.data(), fields.size(), &provider,
                             nullptr) < 0)
    return stream_->close();
  send_frames();
}

void GrpcConnection::send_frames() {
  const uint8_t* data = nullptr;
  for (ssize_t size = 0; (size = nghttp2_session_mem_send(session_.get(), &data)) > 0;)
    stream_->send_bytes(view_buffer(data, size));
  if (nghttp2_session_want_read(session_.get()) == 0) stream_->close();
}

void GrpcConnection::handle_input(ByteQueue& input) {
  const ByteView bytes = input.get_content();
  if (nghttp2_session_mem_recv(session_.get(), reinterpret_cast<const uint8_t*>(bytes.data()),
                               bytes.size()) < 0)
    return stream_->close();
  input.consume(bytes.size());
  send_frames();
  while (call_.response.get_size() >= sizeof(MessagePrefix)) {
    ByteReader reader(call_.response.get_content());
    const size_t size = reader.read_fixed<MessagePrefix>().size;
    if (reader.get_remaining().size() < size) break;
    call_.on_message(reader.read_raw(size));
    call_.response.consume(sizeof(MessagePrefix) + size);
  }
  if (call_.has_ended) end_call();
}

void GrpcConnection::end_call() {
  const Call call = std::exchange(call_, {});
  if (call.on_end) call.on_end(call.has_succeeded ? "" : call.error);
}

}  // namespace alate
