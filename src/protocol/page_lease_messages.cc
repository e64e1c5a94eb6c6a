#include "protocol/page_lease_messages.h"

#include "base/tagged_codec.h"

namespace mendfs {

template <>
inline constexpr auto kFields<PageLeaseExtension> = std::tuple{
    Field{1, &PageLeaseExtension::is_invalidating},
    Field{2, &PageLeaseExtension::drop_nanoseconds},
};

void save(Encoder& encoder, const PageLeaseExtension& extension) { SaveTagged(encoder, extension); }
void load(Decoder& decoder, PageLeaseExtension& extension) { LoadTagged(decoder, extension); }

}  // namespace mendfs
