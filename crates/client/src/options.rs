//! The parameters of a new connection.

use std::env;
use std::path::{Path, PathBuf};
use std::time::Duration;

use ordercast_wire::handshake::capability;

use crate::fork::ProcessSocket;
use crate::{Connection, Result, Transport, example, handshake};

const SERVICE_SOCKET_PATH: &str = "/run/ordercast/ordercast.sock";

/// Returns the socket that a daemon and its clients use unless they are given one. It is the first that applies of
/// `$ORDERCAST_SOCKET`, `/run/ordercast/ordercast.sock` if that directory exists, `$XDG_RUNTIME_DIR/ordercast.sock`
/// and `$HOME/.ordercast.sock`. None is in a directory where another user could create it.
///
#[doc = example!(r#"
println!("the default socket is {}", get_default_socket_path().display());
"#)]
pub fn get_default_socket_path() -> PathBuf {
    SocketSelector::new(None).select_path()
}

/// Reads the environment once, and looks at each use for the directory that a service's first start creates.
#[derive(Debug)]
pub(crate) struct SocketSelector {
    path: PathBuf,
    prefers_service_socket: bool,
}

impl SocketSelector {
    pub fn new(socket_path: Option<PathBuf>) -> Self {
        let get_path = |variable| env::var_os(variable).filter(|value| !value.is_empty()).map(PathBuf::from);
        let explicit_path = socket_path.or_else(|| get_path("ORDERCAST_SOCKET"));
        Self {
            prefers_service_socket: explicit_path.is_none(),
            path: explicit_path
                .or_else(find_service_socket)
                .or_else(|| Some(get_path("XDG_RUNTIME_DIR")?.join("ordercast.sock")))
                .or_else(|| Some(get_path("HOME")?.join(".ordercast.sock")))
                .unwrap_or_else(|| SERVICE_SOCKET_PATH.into()),
        }
    }

    pub fn select_path(&self) -> PathBuf {
        self.prefers_service_socket.then(find_service_socket).flatten().unwrap_or_else(|| self.path.clone())
    }
}

/// The directory, unlike the socket, also exists while the service restarts.
fn find_service_socket() -> Option<PathBuf> {
    let path = Path::new(SERVICE_SOCKET_PATH);
    path.parent()?.exists().then(|| path.into())
}

/// Builds a [`Connection`] with other than the default parameters.
#[derive(Clone, Debug)]
#[must_use]
pub struct ConnectOptions {
    pub(crate) name: Option<String>,
    pub(crate) receive_limit_bytes: Option<usize>,
    pub(crate) receives_own_messages: bool,
    pub(crate) transport: Transport,
    pub(crate) tracks_views: bool,
    pub(crate) resumes: bool,
    pub(crate) timeout: Duration,
    pub(crate) capabilities: u32,
}

impl Default for ConnectOptions {
    fn default() -> Self {
        Self {
            name: None,
            receive_limit_bytes: None,
            receives_own_messages: true,
            transport: Transport::SharedMemory,
            tracks_views: true,
            resumes: false,
            timeout: Duration::from_secs(10),
            capabilities: capability::DENIALS
                | capability::GRANT
                | capability::SINGLE_PROCESS
                | capability::BACKLOG
                | capability::BACKLOG_FILE
                | capability::RECEIVE_WINDOW
                | capability::TAIL
                | capability::SUBSCRIPTIONS,
        }
    }
}

impl ConnectOptions {
    /// Returns the default parameters.
    ///
    #[doc = example!(r#"
let connection = ConnectOptions::new().connect(socket_path)?;
"#)]
    pub fn new() -> Self {
        Self::default()
    }

    /// Sets the client name: 1 to 64 bytes without `@`, unique among the daemon's open connections.
    /// By default the daemon generates one.
    ///
    #[doc = example!(r#"
let connection = ConnectOptions::new().name("dispatch").connect(socket_path)?;
assert!(connection.get_name().starts_with("dispatch@"));
"#)]
    pub fn name(self, name: impl Into<String>) -> Self {
        Self { name: Some(name.into()), ..self }
    }

    /// Sets the bytes of unread events above which the daemon disconnects this client as a slow reader.
    /// The daemon chooses the default, and lowers a value above its `max_receive_limit_bytes`.
    ///
    #[doc = example!(r#"
let connection = ConnectOptions::new().receive_limit_bytes(32 << 20).connect(socket_path)?;
assert_eq!(connection.get_receive_limit_bytes(), 32 << 20);
"#)]
    pub fn receive_limit_bytes(self, receive_limit_bytes: usize) -> Self {
        Self { receive_limit_bytes: Some(receive_limit_bytes), ..self }
    }

    /// Sets whether the connection receives the messages that it sends to its own groups. The default is true.
    ///
    #[doc = example!(r#"
let connection = ConnectOptions::new().receive_own_messages(false).connect(socket_path)?;
"#)]
    pub fn receive_own_messages(self, receives_own_messages: bool) -> Self {
        Self { receives_own_messages, ..self }
    }

    /// Sets the transport. The default is shared memory. The socket is slower, but passes no descriptors.
    ///
    #[doc = example!(r#"
let connection = ConnectOptions::new().transport(Transport::Socket).connect(socket_path)?;
"#)]
    pub fn transport(self, transport: Transport) -> Self {
        Self { transport, ..self }
    }

    /// Sets whether the library maintains [`Connection::get_members`], at the cost of one allocation per member of
    /// each joined group. The default is true.
    ///
    #[doc = example!(r#"
let connection = ConnectOptions::new().track_views(false).connect(socket_path)?;
"#)]
    pub fn track_views(self, tracks_views: bool) -> Self {
        Self { tracks_views, ..self }
    }

    /// Sets whether a [`ReconnectingConnection`](crate::ReconnectingConnection) receives the messages that it has missed,
    /// and sends its unordered ones again. Its requests then also connect, so it need not receive. The default is false.
    ///
    #[doc = example!(r#"
let mut connection = ReconnectingConnection::new(socket_path, ConnectOptions::new().resume(true))?;
connection.send_blocking(Service::Agreed, &["depot/7"], b"delivered exactly once", None)?;
connection.close(None)?;
"#)]
    pub fn resume(self, resumes: bool) -> Self {
        const CAPABILITIES: u32 = capability::RESENDING | capability::LEFT_TARGETS;
        let capabilities = (self.capabilities & !CAPABILITIES) | (CAPABILITIES * u32::from(resumes));
        Self { resumes, capabilities, ..self }
    }

    /// Sets how long [`ConnectOptions::connect`] waits for the daemon. The default is 10 s.
    ///
    #[doc = example!(r#"
let connection = ConnectOptions::new().timeout(std::time::Duration::from_secs(30)).connect(socket_path)?;
"#)]
    pub fn timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    /// Connects to the daemon that listens at `socket_path`.
    ///
    #[doc = example!(r#"
let options = ConnectOptions::new().name("dispatch");
let connection = options.connect(socket_path)?;
assert!(matches!(options.connect(socket_path), Err(Error::Rejected { reason: RejectReason::NameInUse, .. })));
"#)]
    pub fn connect(&self, socket_path: impl AsRef<Path>) -> Result<Connection> {
        handshake::register_client(socket_path.as_ref(), self, ProcessSocket::new)
    }
}
