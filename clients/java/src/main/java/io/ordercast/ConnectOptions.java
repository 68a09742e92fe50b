package io.ordercast;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;

/** The immutable settings of a connection. */
public final class ConnectOptions {
  private static final Path SYSTEM_SOCKET_PATH = Path.of("/run/ordercast/ordercast.sock");

  /** Null for the default. */
  private final Path socketPath;

  /** Null if it is generated. */
  final String name;

  final boolean receivesOwnMessages;

  /** 0 selects the daemon's default. */
  final int receiveLimitBytes;

  final Duration timeout;
  final boolean resumes;

  private ConnectOptions(Builder builder) {
    socketPath = builder.socketPath;
    name = builder.name;
    receivesOwnMessages = builder.receivesOwnMessages;
    receiveLimitBytes = builder.receiveLimitBytes;
    timeout = builder.timeout;
    resumes = builder.resumes;
  }

  /** Returns a builder with the default settings. */
  public static Builder builder() {
    return new Builder();
  }

  /** Returns the socket path of a daemon whose configuration has no {@code socket_path}. */
  public static Path getDefaultSocketPath() {
    return readPathVariable("ORDERCAST_SOCKET")
        .or(
            () ->
                Optional.of(SYSTEM_SOCKET_PATH).filter(path -> Files.isDirectory(path.getParent())))
        .or(() -> readPathVariable("XDG_RUNTIME_DIR").map(path -> path.resolve("ordercast.sock")))
        .or(() -> readPathVariable("HOME").map(path -> path.resolve(".ordercast.sock")))
        .orElse(SYSTEM_SOCKET_PATH);
  }

  /** Each attempt calls it, because a daemon's first start can change the default. */
  Path selectSocketPath() {
    return socketPath == null ? getDefaultSocketPath() : socketPath;
  }

  private static Optional<Path> readPathVariable(String variable) {
    return Optional.ofNullable(System.getenv(variable))
        .filter(value -> !value.isEmpty())
        .map(Path::of);
  }

  /** Each method throws {@link IllegalArgumentException} for a value outside its limits. */
  public static final class Builder {
    private Path socketPath;
    private String name;
    private boolean receivesOwnMessages = true;
    private int receiveLimitBytes;
    private Duration timeout = Duration.ofSeconds(10);
    private boolean resumes;

    private Builder() {}

    /** Sets the daemon's socket, by default {@link ConnectOptions#getDefaultSocketPath}. */
    public Builder socketPath(Path socketPath) {
      this.socketPath = Objects.requireNonNull(socketPath, "socketPath");
      return this;
    }

    /**
     * Sets 1 to 64 bytes without {@code @}, unique among the daemon's open connections. By default
     * it is generated.
     */
    public Builder name(String name) {
      Frames.encodeClientName(name);
      this.name = name;
      return this;
    }

    /** Sets whether the connection receives the messages that it sends, by default true. */
    public Builder receiveOwnMessages(boolean receiveOwnMessages) {
      receivesOwnMessages = receiveOwnMessages;
      return this;
    }

    /**
     * Sets how many unread bytes make the daemon end the connection as a slow reader. By default
     * the daemon chooses.
     */
    public Builder receiveLimitBytes(int receiveLimitBytes) {
      if (receiveLimitBytes < 1) {
        throw new IllegalArgumentException(
            "receiveLimitBytes is " + receiveLimitBytes + ", expected at least 1");
      }
      this.receiveLimitBytes = receiveLimitBytes;
      return this;
    }

    /**
     * Sets the timeout of the handshake, which can take 9 s without a quorum. The default is 10 s.
     */
    public Builder timeout(Duration timeout) {
      Clock.convertTimeout(timeout);
      this.timeout = timeout;
      return this;
    }

    /**
     * Sets whether a {@link ReconnectingConnection} receives the messages that it has missed, and
     * sends its unordered ones again, by default false. Its requests then also connect.
     */
    public Builder resume(boolean resume) {
      resumes = resume;
      return this;
    }

    /** Returns the settings. */
    public ConnectOptions build() {
      return new ConnectOptions(this);
    }
  }
}
