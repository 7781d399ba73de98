# Sourced by `check` and `attach`. Sets `here`, and `python` to one that has the libraries.
here=$(dirname "$(realpath "${BASH_SOURCE[0]}")")
export PYTHONDONTWRITEBYTECODE=1 GRPC_VERBOSITY=NONE GRPC_ENABLE_FORK_SUPPORT=0
venv=${PROMISES_VENV:-${XDG_CACHE_HOME:-$HOME/.cache}/harbourline-promises}
has_libraries() { "$python" -c 'import grpc_tools, cryptography' 2>/dev/null; }

python=python3
has_libraries || python=$venv/bin/python
has_libraries || { python3 -m venv "$venv" && "$venv/bin/pip" install --quiet grpcio grpcio-tools cryptography; } || exit 2
