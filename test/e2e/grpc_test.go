package e2e

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	health "google.golang.org/grpc/health/grpc_health_v1"
	reflection "google.golang.org/grpc/reflection/grpc_reflection_v1"
)

func TestStandardToolsCanDiscoverAndProbeANode(t *testing.T) {
	t.Parallel()
	node := start(t, small).Node("n1")
	conn := dialBare(t, node)

	answer, err := health.NewHealthClient(conn).Check(bounded(t), &health.HealthCheckRequest{})
	require.NoError(t, err)
	require.Equal(t, health.HealthCheckResponse_SERVING, answer.Status)

	for _, path := range []string{"/healthz", "/readyz"} {
		response, err := http.Get(node.HTTP + path)
		require.NoError(t, err)
		response.Body.Close()
		require.Equal(t, http.StatusOK, response.StatusCode, path)
	}

	stream, err := reflection.NewServerReflectionClient(conn).ServerReflectionInfo(bounded(t))
	require.NoError(t, err)
	ask := func(request *reflection.ServerReflectionRequest) *reflection.ServerReflectionResponse {
		require.NoError(t, stream.Send(request))
		response, err := stream.Recv()
		require.NoError(t, err)
		return response
	}
	var services []string
	list := ask(&reflection.ServerReflectionRequest{MessageRequest: &reflection.ServerReflectionRequest_ListServices{}})
	for _, service := range list.GetListServicesResponse().GetService() {
		services = append(services, service.Name)
		file := ask(&reflection.ServerReflectionRequest{
			MessageRequest: &reflection.ServerReflectionRequest_FileContainingSymbol{FileContainingSymbol: service.Name},
		})
		require.NotEmpty(t, file.GetFileDescriptorResponse().GetFileDescriptorProto(), service.Name)
	}
	require.Subset(t, services, []string{"switchyard.v1.Log", "switchyard.v1.Admin", "grpc.health.v1.Health"})
}
