# Builds and installs the C library. `make install` takes the usual DESTDIR, prefix, libdir and includedir.
prefix ?= /usr/local
libdir ?= $(prefix)/lib
includedir ?= $(prefix)/include
CARGO ?= cargo
CARGO_TARGET_DIR ?= ../../target

version := $(shell sed --quiet 's/^version = "\(.*\)"$$/\1/p' ../../Cargo.toml)
library := $(CARGO_TARGET_DIR)/c-library/libordercast_ffi

.PHONY: all install

all:
	$(CARGO) build --locked --profile c-library --package ordercast-ffi

# It does not depend on `all`, so that root needs no Rust toolchain.
install:
	install -D -m 644 include/ordercast.h $(DESTDIR)$(includedir)/ordercast.h
	install -D -m 644 $(library).a $(DESTDIR)$(libdir)/libordercast.a
	install -m 644 $(library).so $(DESTDIR)$(libdir)/libordercast.so.$(version)
	ln -sf libordercast.so.$(version) $(DESTDIR)$(libdir)/libordercast.so.0
	ln -sf libordercast.so.0 $(DESTDIR)$(libdir)/libordercast.so
	install -D -m 644 ordercast.pc.in $(DESTDIR)$(libdir)/pkgconfig/ordercast.pc
	sed -i 's|@libdir@|$(libdir)|; s|@includedir@|$(includedir)|; s|@version@|$(version)|' \
		$(DESTDIR)$(libdir)/pkgconfig/ordercast.pc
